# Planned stops leave a small pool with two copies (open)

**Found by.** A model-labelled review of [0881](0881-stopped-zone-leaves-one-zone.md), and reproduced in the simulation.

**Symptom.** After planned stops leave two of three or four servers, those ack with two copies. The first such commit also outdates the stopped
servers' snapshots, so the loss of both disks loses the model.

**Cause.** A pool that never had five members continues with two ([0112](../0112-minimum-copy-count.md)).

**Fix.** None. A server that has exited cannot store a later step, so three copies need either the exit or the training to wait. The documents
promise that a rolling restart of three servers ends and delays no ack, and that such a pool continues with two copies. The status
reports `copy_count=2`. If the pool is paused first, the stopped servers' snapshots stay valid.

**Attempt.** With a minimum of three members for every pool that has had three, the test below passes. But the pool then acks nothing with two
members, and `test_pool_of_four_continues_with_two_copies` fails. Waiting only after planned stops would still stop a pool of three during every
rolling restart. The attempt was undone: two disks cannot hold three copies, so no system keeps both promises.

**Test.** `tests/simulation/test_last_copy.py`, `test_small_pool_survives_the_loss_of_two_disks_after_planned_stops`, which is expected to fail
unless the pool is paused.

**Cost.** Such a pool survives the loss of one disk, instead of two, until a third server joins.
