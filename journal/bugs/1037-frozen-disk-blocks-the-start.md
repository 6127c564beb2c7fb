# A frozen disk blocked a server's start

**Found by.** A lead from [0582](0582-frozen-disk-blocks-the-exit.md), reproduced with `fsfreeze`.

**Symptom.** The server logged nothing, answered no request, and ignored SIGTERM until the thaw.

**Cause.** The event loop itself created the data and checkpoint directories. A frozen file system blocks `mkdir` even if the directory exists.

**Fix.** Threads do both. The checkpoint directory has a timeout, after which the member reports the failed disk, and joins once it works. If the data
directory itself must be created, the start waits, and logs the cause.

**Test.** `tests/faults/test_disk_failures.py`, `test_server_reports_a_frozen_disk_at_its_start_and_joins_after_the_thaw`.

**Cost.** None.
