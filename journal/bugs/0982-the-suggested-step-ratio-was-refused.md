# The suggested step ratio was refused

**Found by.** An independent, model-labelled reading of the code, and reproduced.

**Symptom.** With `epsilon = 3e-4`, `prepare` said that `step_ratio` must be at most 1.67, and refused 1.67.

**Cause.** The message rounded the limit.

**Fix.** It prints the value that the check uses.

**Test.** `tests/job/test_step_ratio_limit.py`.

**Cost.** None.
