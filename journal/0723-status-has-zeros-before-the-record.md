# The status has zeros until the server has read the pool's record (open)

**Found by.** Our own work on the status during outages (0622).

**Symptom.** A server that starts without etcd reports 0 for `epoch`, `version` and `step_count`. Its `pool_id` is empty.

**Cause.** These fields of `PoolStatus` are integers, with no value for "unknown".

**Why it is open.** Making them nullable changes their type for every reader of the status. We have not attempted it.

**Test.** `test_server_without_the_record_reports_no_epoch_version_or_step_count`, expected to fail.
