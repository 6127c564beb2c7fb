# A recovery ended the pause of the remaining zone

**Found by.** An independent, model-labelled test of the fix in [0881](0881-stopped-zone-leaves-one-zone.md).

**Symptom.** One of two zones had stopped as planned, and etcd was lost. After `recover-metadata`, the other zone acked alone, without `shrink`.

**Cause.** Only the record had `stopped_zone_member_ids`.

**Fix.** Each manifest repeats it. A recovered record has no members, so its holders show which zone remains.

**Test.** `test_recovery_keeps_the_pause_after_the_stop_of_a_zone` in `tests/simulation/test_histories.py`.

**Cost.** An optional field in the manifest. A stop that no round has followed ([1035](1035-stopped-zone-below-the-minimum.md)) is in no manifest, but then the
stopped servers are holders, so a recovery needs them or names them as lost.
