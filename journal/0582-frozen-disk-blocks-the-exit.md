# A frozen disk blocks a server's exit

**Found by.** A lead from the work on failed and replaced disks (0550 to 0581).

**Symptom.** A server whose file system is frozen does not exit on SIGTERM.

**Cause.** `DirectoryDisk.close` joins its threads without a timeout, and one is blocked in a write.

**Status.** Open; no fix was tried.

**Test.** A strict expected failure: `tests/simulation/test_disk_defects.py`, `test_disk_closes_while_a_write_hangs`. It blocks `pwritev` in-process and sends no signal. A fix must also avoid the join of executor threads when the interpreter exits.
