# Each commit restarts the log scrub

**Found by.** A lead from the work on failed and replaced disks (0550 to 0581).

**Symptom.** With a commit every 55 s, damage at the end of a 1 GiB snapshot was still unreported after 20 commits.

**Cause.** The scrub waits 10 s, reads 16 MiB a second, and keeps no position across a commit.

**Status.** Open; no fix was tried.

**Test.** A strict expected failure: `tests/simulation/test_disk_defects.py`, `test_scrub_reaches_the_end_of_a_large_snapshot_between_commits`, with a fake log in virtual time.
