# A planned stop could wait without limit

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** If the staying servers could not copy, a server that got SIGTERM never exited.

**Cause.** Neither wait had a limit, and both waited for servers with failed or hung disks.

**Fix.** Such servers are not waited for, and a wait for further copies ends after 10 minutes without progress. A server with a last copy
keeps waiting, because an exit invites the erasure of its disk ([1032](1032-stop-timeout-with-a-last-copy.md)).

**Test.** `tests/simulation/test_history_handover.py`, `test_holders_of_a_segment_that_nobody_can_copy_exit_unless_they_have_the_last_copy`.

**Cost.** A script that ignores `check-removal` can erase the second copy.
