# A diverged disk was admitted without a comparison

**Found by.** A model-labelled review of [0806](0806-an-old-disk-copied-nothing-from-memory.md), and reproduced in the simulation.

**Symptom.** After a rollback, the disks of all members failed. A server returned with a step of the lost history, and the pool served that record.

**Cause.** With no peer to compare its last record, the server relied on the check of ancestry at its start. That covers only the parent of its last
logged round, and nothing if it has truncated its log.

**Fix.** It needs a logged manifest that is a known ancestor of the record and covers all its steps, unless this process has already verified them.
Otherwise it waits, logs that an empty data directory would work, and does not delay a backup.

**Test.** `test_disk_of_another_history_supplies_no_step_while_no_peer_can_compare_it` in `tests/simulation/test_failed_members.py`.

**Cost.** While every member's disk has failed, a restarted server with steps but no such manifest does not save the model. A backup and a server with
an empty data directory do, as the manual says.
