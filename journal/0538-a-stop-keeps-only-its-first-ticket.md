# A stop keeps only its first ticket

**Found by.** An independent, model-labelled review of the last fixes.

**Symptom.** A ticket of version 14 stopped the pool, and a second device showed version 25. A recovery from disks at version 15 exited with 0. Ten
acks stayed lost, and a revoked device was acked.

**Cause.** Once the stop is recorded, `_find_evidence` ignores the tickets of the earlier timeline.

**Fix.** None yet; the bug is open. The detector could store later tickets during the stop.

**Test.** `test_later_ticket_that_is_shown_during_a_stop_is_stored`, which is expected to fail.
