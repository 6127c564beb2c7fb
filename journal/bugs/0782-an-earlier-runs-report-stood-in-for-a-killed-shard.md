# An earlier run's report stood in for a killed shard

**Found by.** An independent, model-labelled test of the workflow.

**Symptom.** `merge-reports` exited with 0 and 100% on time.

**Cause.** `fleet` kept the previous report until it succeeded, and reports did not name their start time.

**Fix.** `fleet` deletes its report first. Reports must agree in start time, seed and step count.

**Test.** `tests/cli/test_fleet.py`: `test_report_of_an_earlier_run_is_not_merged`.

**Cost.** None.
