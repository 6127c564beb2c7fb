# Another member's log counted as a copy

**Found by.** An independent, model-labelled test of durability.

**Symptom.** Two lost disks were replaced by copies of a third one. The loss of two more disks lost the model.

**Cause.** Coverage went by file names.

**Fix.** An entry counts only if its index names all of this member's parts. Other entries stay readable, since they may be the last copy of
their tiles.

**Test.** `tests/simulation/test_disk_monitoring.py`, `test_log_of_another_member_is_no_copy_of_the_own_tiles`.

**Cost.** One comparison of names for each entry at a start; not measured.
