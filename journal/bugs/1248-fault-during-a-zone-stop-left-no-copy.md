# A brief fault during the stop of a zone left that zone without a copy

**Found by.** An independent, model-labelled test of planned stops, on five and six servers in two zones. The second cause was found by reading, and reproduced in the simulation.

**Symptom.** One zone was stopped while etcd paused, or while a server of the other zone restarted. The pool recovered and was paused, as it should be.
The later loss of the remaining zone's disks lost the model.

**Causes.** The first commit of the one-zone epoch is empty, but it makes the former holders' logs obsolete. Only a snapshot with a content id outlasts it.

- A server that exited before that commit was still a holder. It counted its own log as a copy, and wrote no such snapshot.
- A delayed commit of steps could take effect while the leaving servers wrote its parent. They still sent heartbeats, so the one-zone epoch started.

**Fix.** A leaving holder with no working member left in its zone always writes the snapshot. The exception is a stop of all members with no stopped zone
recorded: every server would write the whole model, and a zone that then starts alone continues anyway ([1035](1035-stopped-zone-below-the-minimum.md)).
After a fault, the one-zone epoch starts only while a leaving server is eligible and has the last version. Otherwise the members record the stop after its exit, and commit nothing.

**Tests.** `tests/simulation/test_zone_stop_faults.py`.

**Cost.** After such a fault, a stop takes the time of one whole snapshot. In the second case the remaining zone restores its copies only after `shrink`, or when another zone joins.
