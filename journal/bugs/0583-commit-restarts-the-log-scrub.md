# Each commit restarts the log scrub

**Found by.** A lead from the work on failed and replaced disks (0550 to 0581).

**Symptom.** With a commit every 55 s, damage at the end of a 1 GiB snapshot was still unreported after 20 commits.

**Cause.** The scrub waits 10 s, reads 16 MiB a second, and keeps no position across a commit.

**Fix.** A commit only suspends the pass. After 10 s without one, it reopens the file and continues at the same blob. A pool that commits
more often is not scrubbed, but replaces its whole log with each snapshot.

**Test.** `tests/simulation/test_disk_defects.py`, `test_scrub_reaches_the_end_of_a_large_snapshot_between_commits`.

**Cost.** None.
