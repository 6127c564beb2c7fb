# Log entries were deleted before a snapshot's digest was checked

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** In the simulation, a member with wrong weights wrote a snapshot and deleted its good entries.

**Cause.** Without spare space, which includes every large model, the latest snapshot superseded the others at once.

**Fix.** A snapshot supersedes others only once its disk has a later committed round, whose manifest holds this member's digest. No periodic
snapshot starts before that. If a new epoch needs the space, the unconfirmed snapshot is deleted instead. One exception remains: a last copy
that was written from memory supersedes older entries if the disk has no room for the round that would confirm it.

**Test.** `tests/simulation/test_version_rescue.py`, `test_log_keeps_its_entries_until_the_digest_of_the_next_snapshot_is_confirmed`. The
log's bound and its tests are unchanged.

**Cost.** A snapshot can start one round later.
