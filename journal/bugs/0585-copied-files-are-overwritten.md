# Files copied into a running server's directory can be overwritten

**Found by.** A lead from the work on failed and replaced disks (0550 to 0581).

**Symptom.** Until the next probe, about 1 s later, the server writes to copied files as if they were its own.

**Cause.** The directory keeps its inode, so only the probe's read of the marker detects the change.

**Fix.** Every write, link, rename and deletion first reads the marker. A log entry that the server has neither found at its start nor written
also counts as a replacement, since a copy may bring the marker last, or none. Replaced contents are checked only once two probes list the same sizes.

**Still open.** If a history segment is copied alone or first, the server serves its records and appends to it, until the marker or a log entry
follows. No check can prevent the append, since it is not atomic with another program's copy.

**Attempt.** Each access to a segment compared its inode, size and modification time with those after the server's last write, and took a difference
for a replaced directory ([1007](1007-a-replaced-directory-kept-other-step-records.md)). On three real servers, a foreign segment was then neither served nor
changed. But two overwritten rows on each disk, which the pool survives, now failed all three disks: `backup` left out 88 steps instead of 2, and two tests of
`tests/operations/recovery/test_missing_data.py` failed. A `touch` of the files stopped the commits for 3 s. That loss is likelier than this bug, so the
change was undone. These options were not built:

| Option | Why not |
|---|---|
| Check the last row or the size before each append | It misses an idle pool and every sealed segment, and `cp` first empties the file, which looks like a loss that must be repaired. |
| Withhold only the changed segment, until a peer has the same rows | One overwritten row would hide the last copy of a million steps, and so would a good segment that an operator has copied back. |
| Name the history in each row's checksum | A rollback forks the history before anybody knows, so rows would need their branch. Those of earlier releases and of a backup have none. |

**Test.** `test_files_copied_into_a_running_servers_directory_are_not_overwritten` and `test_server_changes_no_file_during_a_slow_copy_that_has_no_marker`
in `tests/simulation/test_disk_defects.py`. The last test of `tests/simulation/test_foreign_history.py` is expected to fail.

**Cost.** One read from the page cache before each change. Its effect on the step rate was not measured.
