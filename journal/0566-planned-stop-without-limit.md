# A planned stop could wait without limit

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** If the staying servers could not copy, a server that got SIGTERM never exited.

**Cause.** Neither wait had a limit, and both waited for servers with failed or hung disks.

**Fix.** Such servers are not waited for, and a wait for further copies ends after 10 minutes without progress. A server with the last copy
of some step still waits while most of the pool runs. An exit would let the usual stop-and-erase procedure lose data, which is worse.
SIGKILL ends it safely if the disk is kept.

**Test.** `tests/simulation/test_history_handover.py`, `test_stop_waits_without_limit_only_with_the_last_copy`.

**Cost.** None.
