# An unacked round in the step history

**Found.** An independent, model-labelled test of recovery. `recover-metadata` refused to drop a round that lacked copies, which is the
documented remedy.

**Cause.** Servers wrote that round's steps to their history, where they proved an ack. So did the name of a torn snapshot of the next
round.

**Fix.** Those records wait for the next commit. A recovery lists the uncommitted attempts to follow the dropped round in the record, and
servers ignore them. A related lead was also right: it dropped such a round even if a quorum might have logged it, and now refuses that.

**Test.** `test_recovery_drops_an_unacked_round_whose_ledger_the_others_have_copied` and
`test_recovery_does_not_drop_a_rolled_forward_round_that_may_have_been_acked` in `tests/simulation/test_histories.py`.

**Cost.** None known.
