# A return from a successor job left two pools

**Found.** An independent, model-labelled test of the operator's tools. A recovery of the retired job served at once, also a device that was revoked
in the successor. The successor's leftover servers acked steps beside it.

**Cause.** `recover-metadata` ignored `replaced_by`, and it and `restore` looked only at records of their own job.

**Fix.** Both follow `replaced_by` to the successor jobs, require them to be stopped and retire them. The recovery needs `--allow-possible-loss`,
and suspends access.

**Test.** `test_successor_retires_its_predecessor_once_access_is_confirmed` in `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** An earlier job's backup cannot be restored into the etcd of its running successor.
