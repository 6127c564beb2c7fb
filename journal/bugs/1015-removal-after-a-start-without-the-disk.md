# `check-removal` after a start without the disk

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** The holders of some step records started once on empty directories, as after a boot without their volumes. `check-removal` then passed
for them, although their disks had the only copies.

**Cause.** A server that has run with the pool's gap counts as lacking those steps, and the command names servers, not disks.

**Still open.** The pool sees the same bytes if the disks were lost and replaced, which is the usual cause of a gap.

**Attempt.** A server whose directory lacked the id of its previous start did not confirm a gap. With real servers, `check-removal` then refused 15 of
15 times for the unmounted disk, and also for an erased one. Nothing can end the second refusal, so the `until` loop of 0.3.0's manual would run forever.
Only a new option, with which the operator declares a disk lost, could separate the two, and existing scripts would lack it. The change was undone.
The command now repeats the `missing_history` warning, and the manual says which directory its verdict covers.

**Test.** `test_start_on_an_empty_directory_does_not_permit_the_removal_of_the_last_copy` in `tests/operations/recovery/test_missing_data.py` is
expected to fail.
