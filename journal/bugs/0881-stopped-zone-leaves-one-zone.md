# A zone that stopped first left the later steps in one zone

**Found by.** A model-labelled review of [0558](0558-planned-stop-reduces-copies.md).

**Symptom.** Under load, zone a stopped more than 3 s before zone b. Zone b acked steps alone, and the loss of its disks lost them.

**Cause.** A server that has exited cannot store a later step. So a planned stop can keep two zones only if the exit or the training waits.
The old test demanded the exit, later acks and a copy of them in zone a, which no system can meet.

**Fix.** The training waits. An epoch that a planned stop reduces to one zone names those servers in `stopped_zone_member_ids`. Its members serve
reads, and refuse steps and commands, so the stopped servers' snapshots stay valid. That ends when another zone or one of those servers joins, or
with `shrink`. A failure of a zone still stops nothing. Delaying the exit was rejected, because a rolling restart would never finish.

A pool of 3 or 4 servers still acks with 2 copies after planned stops, as its guarantees say.

**Test.** The last three tests of `tests/simulation/test_planned_stops.py`, and `tests/faults/test_stopped_zone.py`.

**Cost.** A pool in two zones does not train while all servers of one are stopped. The record has a new field.
