# A uniformly slow pool demoted a healthy member

**Found by** a review of weakened tests: after a failure, the test had allowed a demotion in 3 of 40 seeds.

**Symptom.** With 0.15 s of delay on every message and rounds of 0.2 s, 2% of the seeds demoted a member.

**Cause.** The coordinator's last wait started when a quorum had answered its truncation. An idle member proposes one round trip later than a
busy one, so it had less than one round trip to answer. Members without steps also completed the quorum, although they never answer.

**Fix.** From its own proposal, a member gets as long as the quorum needed after the truncation. If no other member has answered, it gets as
long as most proposals took. The first rule alone still gave a demotion in 1 of 150 seeds.

**Test.** `test_pool_in_which_every_member_is_slow_demotes_none` again allows none.

**Cost.** A round can wait slightly longer before it omits a slow member. Not measured on real processes.
