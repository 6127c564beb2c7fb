# Files copied into a running server's directory can be overwritten

**Found by.** A lead from the work on failed and replaced disks (0550 to 0581).

**Symptom.** Until the next probe, about 1 s later, the server writes to copied files as if they were its own.

**Cause.** The directory keeps its inode, so only the probe's read of the marker detects the change.

**Status.** Open; no fix was tried.

**Test.** A strict expected failure: `tests/simulation/test_disk_defects.py`, `test_files_copied_into_a_running_servers_directory_are_not_overwritten`. It writes through the disk of a simulated member.
