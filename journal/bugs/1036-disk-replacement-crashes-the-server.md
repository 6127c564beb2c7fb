# Replacing a running server's disk could crash it

**Found by.** An independent, model-labelled test of the core, in 3 of about 85 replacements.

**Symptom.** The server exited with an `AttributeError`, or answered a request with status 500.

**Cause.** `DirectoryDisk._has_same_directory` read an attribute twice, and the thread that reopens the directory cleared it in between.

**Fix.** It reads the attribute once.

**Test.** `tests/replication/adapters/test_disk.py`, `test_call_that_overlaps_the_reopening_of_its_directory_raises_os_error`.

**Cost.** None.
