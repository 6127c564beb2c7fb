# A stop kept only its first ticket

**Found by.** An independent, model-labelled review of the last fixes.

**Symptom.** A ticket of version 14 stopped the pool, and a second device showed version 25. A recovery from disks at version 15 exited with 0. Ten
acks stayed lost, and a revoked device was acked.

**Cause.** There were two. Once the stop was recorded, `_find_evidence` ignored the tickets of the earlier timeline. And a stopped pool refused a
request before it looked at the ticket, which the first test, of the detector alone, could not show.

**Fix.** A stopped pool checks each ticket before it refuses the request. It stores the position of one that its own history cannot have signed:
the version is not before the stop, the list differs, or it exceeds the ticket limit. Storing every ticket would refuse a correct remedy whenever
the rolled-back pool had passed the later disks.

**Test.** `tests/simulation/test_rollback_detection.py`, and `test_later_disks_end_a_rollback_for_good` in
`tests/operations/recovery/test_documented_procedures.py`, with real servers.

**Cost.** During a stop, one current read and one write for each ticket that is later than all that its server has seen.
