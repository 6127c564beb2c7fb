# After a pause of etcd, the stop of a zone counted as a failure

**Found by.** An independent, model-labelled test of planned stops, on five servers in two zones.

**Symptom.** A zone's servers exited while etcd was paused. The other zone then acked alone and without a warning, and the loss of its disks lost the model.

**Cause.** A member recorded only the stops that it had heard in the current epoch, because it took any later epoch with the same members for that of `shrink`.
A swap that had timed out during the pause also started one.

**Fix.** A stop counts unless the member has since observed a record with a stopped zone, which is what `shrink` accepts.

**Test.** `test_stop_of_a_zone_counts_if_an_epoch_with_its_members_starts_after_its_exit`.

**Cost.** A member that misses that record, as while it is paused, records the stop again, and `shrink` must be repeated.
