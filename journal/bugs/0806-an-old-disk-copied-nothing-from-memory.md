# A server with an old disk copied nothing from memory

**Found by.** An independent, model-labelled test of the core.

**Symptom.** The disks of all members failed while their processes ran. A healthy server that had briefly left the pool never caught up. Stopping
the members to replace their disks lost the model.

**Cause.** It waited for a peer to confirm its last step record, and a peer with a failed disk confirms none.

**Fix.** If no peer with the current version has an intact log, the server's own log can confirm its history
([1004](1004-a-diverged-disk-was-admitted-without-a-comparison.md)).

**Test.** `tests/simulation/test_failed_members.py`.

**Cost.** In that state, a disk without such a log still copies nothing. An empty one does.
