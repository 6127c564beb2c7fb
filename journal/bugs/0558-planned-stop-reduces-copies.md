# A staggered stop moved all copies into one zone

**Found by.** An independent, model-labelled test of durability.

**Symptom.** Zone a got SIGTERM 0.5 s before zone b. Zone b committed an empty round alone, and the loss of its disks lost the model.

**Cause.** Any planned change was made at once, and a leaving server was content with as many copies as there were holders, in any zones.

**Fix.** There are three parts. A planned change that leaves fewer than three members, or one zone, waits 3 s while rounds continue, so a
stop of the whole pool forms no such epoch, even under load. A server that does leave such a pool writes the whole version before it exits.
That snapshot names the last round that changed anything, so it stays valid across the empty rounds of later stops: a restart adds those
rounds to it. For that, an empty round no longer records the members' CPU types.

Refusing such changes was rejected, because a zone must be able to go down for maintenance. Keeping the leaver's old log does not suffice,
since the record has moved on. Steps that the remaining servers ack later have only their copies, as after a failure.

**Test.** `tests/simulation/test_planned_stops.py`.

**Cost.** Stopping one of three servers, or the last one of one of two zones, takes 3 s and one whole snapshot longer. No ack waits for
that. The manifest and the record each have a new field.
