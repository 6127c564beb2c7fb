# `create-pool` with a silent first etcd member

**Found.** An independent, model-labelled test of the contracts with other programs. Every attempt failed while the first of three members
was paused.

**Cause.** A write is sent once, to the first endpoint, and the command's new connections began with a write.

**Fix.** It reads the key first, which finds a working member.

**Failed attempt.** Reading before the first write inside the adapter broke the tests of lost responses, whose proxy expects the write
first. Every other caller already reads first.

**Test.** `test_pool_is_created_while_the_first_member_is_paused` in `tests/replication/adapters/metadata/test_etcd.py`.

**Cost.** Two reads.
