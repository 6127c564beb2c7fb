# A continued fleet blamed the pool for its lack of notes

**Found by.** An independent, model-labelled test of the workflow.

**Symptom.** From the twelfth run in one directory, a healthy pool was reported as 0% on time.

**Cause.** The notes were sized for one run, and an idle step counted as a miss.

**Fix.** They are sized for the device's earlier steps too. If a user's notes run out, the report has an error.

**Test.** `tests/emulation/fleet/test_device_worker.py`: the last two tests.

**Cost.** A scheduled fleet whose notes run out exits with 1.
