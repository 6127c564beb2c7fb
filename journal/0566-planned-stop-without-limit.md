# A planned stop could wait without limit

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** If the staying servers could not copy, a server that got SIGTERM never exited.

**Cause.** Neither wait had a limit, and both waited for servers with failed or hung disks.

**Fix.** Such servers are not waited for, and a wait for further copies ends after 10 minutes without progress. At first a server with the last copy
of some step kept waiting, because an exit invites the erasure of its disk. It now has the same limit, and exits with code 1 and an error that
says to keep the disk. `check-removal` refuses as before.

**Test.** `tests/simulation/test_history_handover.py`, `test_holders_of_a_segment_exit_although_nobody_can_copy_it`.

**Cost.** A script that ignores both the exit code and `check-removal` can erase that copy.
