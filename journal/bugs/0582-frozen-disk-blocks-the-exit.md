# A frozen disk blocks a server's exit (partly open)

**Found by.** A lead from the work on failed and replaced disks (0550 to 0581).

**Symptom.** A server whose file system is frozen does not exit on SIGTERM.

**Cause.** `DirectoryDisk.close` joins its threads without a timeout, and one is blocked in a write.

**Fix.** `close` waits 1.5 s, and keeps the directory's lock until the calls have ended. Other threads can hang too, and the interpreter joins them
all, so the process also ends with code 1 if it still runs 30 s after its member has ended. Hangs are now detected during the whole life of the member.
A server whose memory may have the last copy [does not end](1033-stop-discards-the-last-copy-in-memory.md).

**Test.** `test_disk_closes_while_a_write_hangs` in `tests/simulation/test_disk_defects.py`, and `test_server_with_a_frozen_disk_exits_on_sigterm`
in `tests/faults/test_disk_failures.py`.

**Cost.** None.

**Still open.** Those tests block a thread interruptibly. Under `fsfreeze`, the server frees its ports and logs the cause, but the kernel keeps the process
and its lock until the thaw, also after SIGKILL. Only a second process for all file calls would avoid that.
`test_process_ends_although_its_file_system_is_frozen` in `tests/replication/adapters/test_disk.py` is expected to fail.
