# `recover-metadata` lowered the policy

**Symptom.** An operator raised the copies to three while the pool was paused, and then ran `recover-metadata` on the same store. The pool acked with two
copies again. A pool that was recovered without a round and without a record also started with two servers.

**Cause.** The recovery took the policy from the last manifest, and a change reaches a manifest only with the next round. Without a manifest, the record had
no policy, and so counted as one of an earlier release.

**Fix.** The recovery keeps the policy of the pool's latest record, if that has a later epoch than the last round and the recovered history contains it.
Without any source it stores the default.

**Tests.** `test_recovery_keeps_a_policy_that_only_the_record_has` and `test_pool_that_is_recovered_without_a_round_or_a_record_has_the_default_policy`.

**Cost.** A pool of two that loses etcd before its first round needs `shrink` or `set-durability` again. A change after which no round was logged is still
lost with etcd's data.
