# An abandoned successor retired the live pool

**Found.** An independent, model-labelled test of [0517](0517-retiring-the-predecessor.md), which caused it. After a return to the first job by a restore,
two leftover servers of its successor ended every live server.

**Cause.** A successor retired that job's records at every start.

**Fix.** It does so once, and records that in etcd.

**Test.** `test_successor_retires_its_predecessor_once_access_is_confirmed` in `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** None. Since [0850](0850-return-from-a-successor.md), the restore also retires the successor.
