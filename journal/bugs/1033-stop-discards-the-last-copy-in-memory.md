# A planned stop discarded the last copy in memory

**Found by.** A model-labelled review of the code, and reproduced in the simulation.

**Symptom.** After every disk with the version had failed, servers exited on SIGTERM and the model was lost. Restarting servers to replace their
disks was enough. A survivor with a full disk did the same.

**Cause.** The write before an exit was skipped or failed, and nothing else delayed the exit.

**Fix.** A server that has the committed version waits until one disk confirms a copy. It keeps serving peers and backups, and accepts a new
data directory. A holder that has stopped as planned counts with its last heartbeat, so a whole pool still stops although one disk has failed.
At first that heartbeat never expired, and an independent, model-labelled test lost the model after that holder's disk was erased. It now counts only if
it arrived at most 3 s before this server's own stop.

**Test.** `tests/simulation/test_last_copy.py`, and `test_stop_of_a_server_without_a_disk_waits_for_a_new_one` in
`tests/faults/test_last_server_backup.py`.

**Cost.** A server with a failed disk stops two peer timeouts later. If it also reaches no holder, as with `--single-server`, only a working disk
or SIGKILL ends it. The same holds for the last server of a stop in turn, if its disk is failed or full.
