# Files copied into a running server's directory can be overwritten

**Found by.** A lead from the work on failed and replaced disks (0550 to 0581).

**Symptom.** Until the next probe, about 1 s later, the server writes to copied files as if they were its own.

**Cause.** The directory keeps its inode, so only the probe's read of the marker detects the change.

**Fix.** Every write, link, rename and deletion first reads the marker. A log entry that the server has neither found at its start nor written
also counts as a replacement, since a copy may bring the marker last, or none. Replaced contents are checked only once two probes list the same sizes.

A check cannot be atomic with another program's copy. If the open history segment is the first file to be copied, the server can append to it
until the marker or a log entry follows.

**Test.** `test_files_copied_into_a_running_servers_directory_are_not_overwritten` and `test_server_changes_no_file_during_a_slow_copy_that_has_no_marker`
in `tests/simulation/test_disk_defects.py`.

**Cost.** One read from the page cache before each change. Its effect on the step rate was not measured.
