# Rewriting a snapshot changes its hard link

**Found by.** A lead from the work on failed and replaced disks (0550 to 0581).

**Symptom.** After a snapshot is rewritten, an entry that is linked to it has the new content too.

**Cause.** `RoundLog.stream_entry` writes in place. It first zeroes the header, so by the code an interrupted rewrite of a suspect snapshot invalidates both entries.

**Status.** Open; no fix was tried.

**Test.** A strict expected failure: `tests/simulation/test_disk_defects.py`, `test_rewrite_of_a_snapshot_keeps_the_content_of_its_hard_link`. It calls the log on real files; no pool was driven into this state.
