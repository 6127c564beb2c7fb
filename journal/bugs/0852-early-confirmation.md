# An early `confirm-access` got a false conflict

**Found.** An independent, model-labelled test of the operator's tools. It failed if it ran while the servers started after a recovery.

**Cause.** It read a version before the pool had committed the recovery's `RecordRollback`, which sets the same value.

**Fix.** `GET /version` reports the pending command, and `confirm-access` waits for it.

**Test.** `test_confirmation_waits_for_the_rollback_that_a_recovery_requests` in `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** One more request.
