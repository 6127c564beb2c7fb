# A diverged disk was admitted without a comparison

**Found by.** A model-labelled review of [0806](0806-an-old-disk-copied-nothing-from-memory.md), and reproduced in the simulation.

**Symptom.** After a rollback, the disks of all members failed. A server returned with a step of the lost history, and the pool served that record.

**Cause.** With no peer to compare its last record, the server relied on the check of ancestry at its start. That covers only the parent of its last
logged round, and nothing if it has truncated its log.

**Fix.** It needs a logged manifest that is a known ancestor of the record and covers all its steps, unless this process has already verified them.
Otherwise it waits, logs that an empty data directory would work, and does not delay a backup.

An independent, model-labelled test then showed the same result once the members had empty disks: a record that every peer lacks was accepted. Now it
is refused if the log has that step's round, and the record's ancestry does not.

Without that log entry, the peers compare the disk's last 64 records with their session tables, which outlast the history. A record must be its
device's last step, the step that this one links to, or an earlier one. Otherwise the server exits, as after any other difference.

A session says nothing about the record once its device has taken three or more further steps, and a server that has left the pool truncates its
log. So a server outside the pool now stores its last record with the commit of that record's round, before each truncation and after each write
to its history. It exits if it still has that record and the pool lacks that commit. The file states a fact about one record, so an outdated one
proves less, but nothing wrong.

**Still open.** A disk has neither the log nor that file if its log was deleted, or if it left the pool under 0.3.0 or earlier. With sessions that have
moved on and links that are in the gap, nothing on it or in the pool names the record's history. It then equals a disk with the last copy of the pool's own
steps, which must be able to fill the gap. Writing the file on members too would only help where a deletion happens to spare it.

**Test.** The two `test_disk_of_another_history_*`, of which one case is expected to fail, in `tests/simulation/test_failed_members.py`.

**Cost.** A new peer query, and on a server outside the pool the file `step-commit`, with one more sync for each round that it follows. While every member's disk has failed, a restarted server with steps but no such manifest does not save the model. A backup and a server with
an empty data directory do, as the manual says.
