# verify reported a violation for a frozen back

**Found by.** An independent, model-labelled test of the workflow.

**Symptom.** With all learning rates at 0, P4 was violated.

**Cause.** The check assumed that every step changes the weights.

**Fix.** That half of the check is omitted for such a job. Checkpoints with the same steps must still be equal.

**Test.** `tests/operations/verification/test_verifier.py`: `test_frozen_back_has_equal_weights_in_all_versions`.

**Cost.** None.
