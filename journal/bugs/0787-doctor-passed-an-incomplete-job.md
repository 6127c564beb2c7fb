# doctor passed an incomplete job

**Found by.** An independent, model-labelled test of the commands.

**Symptom.** `doctor` exited with 0 for a truncated or missing file, and `serve` with 1.

**Cause.** It opened neither the weights nor the graphs.

**Fix.** Both call `verify_job_files` (0754).

**Test.** `tests/cli/test_damaged_job.py`: `test_doctor_refuses_a_damaged_job`.

**Cost.** None.
