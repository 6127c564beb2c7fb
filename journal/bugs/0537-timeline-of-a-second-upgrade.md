# Two upgrades started the same timeline

**Found.** An independent, model-labelled test of [0529](0529-timeline-of-an-upgrade.md). After a return to 0.2.0 and a second upgrade,
one old ticket stopped the pool.

**Cause.** Both upgrades started timeline 1.

**Fix.** The timeline is the version of the last `confirm-access`. It is equal in a repeated upgrade, and greater after a restore
of the backup made before the upgrade.

**Test.** `test_ticket_from_before_a_restore_with_the_release_does_not_stop_the_pool` in `tests/upgrade/test_stored_state.py`.

**Cost.** None.
