# Two recoveries reported a loss where there was none

**Found.** An independent, model-labelled test of [0505](0505-retiring-the-previous-pool.md). A recovery over an unused second pool paused all
devices. A restored pool's recovery refused because of the pool that its restore had replaced.

**Cause.** The new record inherited another pool's pending stop, and every other pool with steps counted as lost.

**Fix.** Only the same pool's stop is inherited. A pool from before this one's restore is not lost, and other pools are left alone if the target store
still has this pool's record.

**Test.** `test_recovery_over_an_unused_second_pool_stops_no_device` in `tests/simulation/test_histories.py`, and
`test_pool_from_before_a_restore_does_not_prevent_the_recovery` in `tests/operations/recovery/test_commit_record.py`.

**Cost.** None known.
