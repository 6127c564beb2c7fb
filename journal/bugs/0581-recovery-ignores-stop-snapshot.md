# A recovery could not use the snapshot of a planned stop

**Found by.** An independent, model-labelled test of the fix in [0558](0558-planned-stop-reduces-copies.md).

**Symptom.** A pool was stopped in turn, and then lost its second zone and etcd. `recover-metadata` refused, although one disk had the whole version.

**Cause.** That server had left before the last round, so it had no manifest of the version.

**Fix.** Before it exits, it asks a peer for the manifest, checks its hash, and stores it in the snapshot. Without an answer it writes the
snapshot alone, which is a copy only together with etcd's record.

**Test.** `tests/simulation/test_planned_stops.py`, `test_snapshot_of_a_stopped_server_suffices_to_recover_the_metadata`.

**Cost.** A new peer query, and up to one peer timeout before that write.
