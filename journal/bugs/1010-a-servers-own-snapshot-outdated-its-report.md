# A server's own snapshot made its report outdated

**Found by.** An independent, model-labelled test of the fix in [0504](0504-outdated-reports.md).

**Symptom.** After a recovery, the servers were restarted before their first epoch. All exited with `the metadata store is behind`. Nothing was lost.

**Cause.** One had passed its check, and then written the recovered version from memory. The next check took that snapshot for a later round.

**Fix.** Once a server has passed, its check ignores the entries that the recovered record contains.

**Test.** `test_snapshot_that_follows_a_passed_check_does_not_make_the_report_outdated` in `tests/simulation/test_histories.py`.

**Cost.** None.
