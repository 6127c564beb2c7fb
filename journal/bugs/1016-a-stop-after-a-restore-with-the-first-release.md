# A stop after a restore with 0.1.0

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** A pool was upgraded, restored with 0.1.0 and upgraded again. A ticket from the first upgrade stopped it until `confirm-access`.

**Cause.** An upgrade recognizes a restore by its confirmation, which 0.1.0 lacks. A ticket names no `pool_id`.

**Not fixed.** The ticket proves steps that the pool lacks, and the same ticket follows a rollback to the time before the first upgrade. Starting a
timeline at every upgrade would hide that loss ([0526](0526-upgrade-hid-lost-commits.md)). A `pool_id` in the ticket would not help: a ticket of another pool
also arrives if that pool was the restored one and this one was started by mistake, and 0.1.0 leaves no order between the two. The stop loses nothing.

**Closed.** Since 0.4.0, a restore with the program of an earlier release is not supported, and the test is deleted.
