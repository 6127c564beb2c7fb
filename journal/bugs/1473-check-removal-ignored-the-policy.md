# `check-removal` ignored the stored policy

**Symptom.** Given the status of a pool that has not yet noticed a failure, the check passed with two copies or one zone, although the policy required more.
It was found by reading, and not timed on a real pool, where the window is at most the peer timeout.

**Cause.** It expected only what the remaining servers could attain, and relied on the state `unavailable` for the rest.

**Fix.** It expects the stricter of that and the stored policy.

**Test.** `test_copies_must_meet_the_policy_before_the_pool_has_noticed_a_failure`.
