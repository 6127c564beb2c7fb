# A replaced pool was recovered beside the current one

**Found.** An independent, model-labelled test of the operator's tools. After a restore with 0.3.0 and the upgrade, a recovery of the
earlier pool exited with 0, and both pools acked steps.

**Cause.** The fix of [0527](0527-recoveries-that-lose-nothing.md) ignored every other pool if the target store had this pool's record.

**Fix.** It no longer ignores a pool with a later timeline.

**Test.** `test_pool_from_before_a_restore_is_not_recovered_beside_the_restored_one` in `tests/operations/recovery/test_commit_record.py`.

**Cost.** None known.
