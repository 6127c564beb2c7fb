# Rewriting a snapshot changes its hard link

**Found by.** A lead from the work on failed and replaced disks (0550 to 0581).

**Symptom.** After a snapshot is rewritten, an entry that is linked to it has the new content too.

**Cause.** `RoundLog.stream_entry` writes in place. It first zeroes the header, so by the code an interrupted rewrite of a suspect snapshot invalidates both entries.

The same cause could lose the last copy without any link. A server rewrites an intact snapshot once another file's damage makes it suspect,
and a power loss at that moment left no copy. A round's snapshot of the server's own tiles could also overwrite a whole version of that name.

**Fix.** An existing entry is replaced through `partial-NAME` and a rename, and the log's truncation deletes what an interruption leaves.
If the estimate or the write finds no space for both files, the old one is deleted first only if a read shows damage. A whole version serves as the round's snapshot.

At first a failed or abandoned rewrite kept the old file but not its registration, so its tiles were not served until a restart. The server now
reads it again, as a suspect entry: a source for others that does not count as a copy. During the rewrite, its memory serves that version.

**Test.** `test_rewrite_of_a_snapshot_keeps_the_content_of_its_hard_link` in `tests/simulation/test_disk_defects.py`;
`test_power_loss_during_the_rewrite_of_a_suspect_snapshot_keeps_the_last_copy`, `test_snapshot_is_still_served_after_its_rewrite_has_failed` and
`test_snapshot_of_the_own_tiles_does_not_replace_the_whole_version` in `tests/simulation/test_version_rescue.py`.

**Cost.** One more listing of the directory for each snapshot and each truncation.
