# Reports of an earlier recovery

**Found.** An independent, model-labelled test of recovery. A second recovery took two reports of the first, exited with 0 and lost 8 acked
steps. The report of a replaced, empty disk had the same effect.

**Cause.** Any report with a member's id counted, and the documented commands never cleared their directory.

**Fix.** Each start appends an id to the disk, and each manifest names its holders' ids. A report that lacks the id in the last rounds is
refused, as is one that is over a day old. The commands clear the directories.

**Not detectable.** Reports from the same day that agree with each other, with an empty etcd. A device's ticket then stops the pool
([0508](0508-tickets-after-the-remedy.md)). Comparing epochs instead of ids was rejected, because a slow disk may skip a whole epoch.

**Test.** `test_recovery_refuses_reports_that_do_not_cover_the_last_round` in `tests/simulation/test_histories.py`;
`tests/operations/recovery/test_documented_procedures.py` runs the manual's commands twice.

**Cost.** Report format 3, one sync at each start, and 6 bytes a member in each manifest.
