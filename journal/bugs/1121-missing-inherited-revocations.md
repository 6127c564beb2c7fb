# A successor job without `access.json` served revoked devices

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** If the servers' copies of a successor job lacked that file, the pool started without revocations or site limits, and needed no `confirm-access`.

**Cause.** A missing file meant no rules, and the job's checksums omitted it.

**Fix.** Every release's `prepare` wrote the file, so `serve`, `doctor` and `backup` require it. New jobs also have its checksum.

**Test.** `test_job_without_its_inherited_revocations_is_refused` in `tests/operations/test_damaged_secrets.py`.

**Cost.** None.
