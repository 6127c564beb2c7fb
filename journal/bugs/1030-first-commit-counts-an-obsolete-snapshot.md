# An epoch's first commit counted a snapshot that it made obsolete

**Found by.** A model-labelled review of the reverted attempt in [0563](0563-snapshot-stalls-of-a-large-model.md), and reproduced in the simulation.

**Symptom.** A pool of four restarted with one erased disk, while a second disk lacked the latest snapshot. The first commit left two copies
until either had written one, and the loss of the other two disks in that time would have lost the model.

**Cause.** A member voted without a new snapshot if its log was complete from the record's watermark. The manifest commits the next watermark,
so the member then deleted its only snapshot.

**Fix.** Its log must be complete from the manifest's watermark.

**Test.** `tests/simulation/test_version_rescue.py`, `test_first_commit_of_an_epoch_counts_no_snapshot_below_its_watermark`.

**Cost.** If the quorum needs that disk, the epoch's first commit waits for its snapshot.
