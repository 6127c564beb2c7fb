# A second recovery dropped a pending suspension

**Found by.** A model-labelled review of [1009](1009-an-interrupted-recovery-forgot-its-loss.md), and reproduced in a unit test.

**Symptom.** A recovery had asked for `confirm-access`. Before the servers started, a second one gave up another pool that a rollback had stopped.
Its record no longer asked for the confirmation.

**Cause.** The new rollback command depended only on the records that this run gave up, and replaced the pending one.

**Fix.** It suspends access if a pending command of the same pool did.

**Test.** `test_recovery_that_ends_another_pools_stop_keeps_a_pending_suspension` in `tests/operations/recovery/test_commit_record.py`.

**Cost.** None.
