# A ticket from before a restore with 0.2.0

**Found.** An independent, model-labelled test. After the documented way back to 0.2.0 and a second upgrade, one old ticket stopped the
pool.

**Cause.** 0.2.0's `restore` starts no timeline.

**Fix.** The upgrade starts one if that pool has ever had `confirm-access`. A pool id in tickets would instead have hidden a second pool
([0511](0511-a-second-pool.md)).

**Test.** `test_ticket_from_before_a_restore_with_the_release_does_not_stop_the_pool` in `tests/upgrade/test_stored_state.py`.

**Cost.** One epoch and two rounds in such an upgrade.
