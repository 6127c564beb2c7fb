# verify ignored a rotated event log

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** It exited with 0 although 21 acks in a truncated log were lost.

**Cause.** Rows before the first start row belonged to no job.

**Fix.** The seed of a grant or an ack identifies their job.

**Test.** `tests/operations/verification/test_verifier.py`: `test_lost_step_in_a_log_without_its_start_row_is_named`.

**Cost.** None.
