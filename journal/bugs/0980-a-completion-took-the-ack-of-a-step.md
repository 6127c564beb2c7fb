# A completion took the ack of a step

**Found by.** An independent, model-labelled reading of the code, and reproduced.

**Symptom.** If `complete` or `synchronize` received a lost ack between two attempts, `train(N)` took N + 1 steps.

**Cause.** That call applied the ack and discarded its result.

**Fix.** The step's next attempt returns the result.

**Test.** `test_step_counts_if_another_call_receives_its_ack` in `tests/device/test_concurrent_calls.py`.

**Cost.** None.
