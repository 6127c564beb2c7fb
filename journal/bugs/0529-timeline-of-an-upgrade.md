# The upgrade's timeline hid a rollback

**Found.** An independent, model-labelled test of [0522](0522-tickets-from-before-an-old-restore.md), which caused it. After a rollback to before the
upgrade, a later ticket stopped nothing, and 10 acks were lost without a warning.

**Cause.** The upgrade's timeline was the current time, so the repeated upgrade outranked the first one's tickets.

**Fix.** It is always 1.

**Test.** `test_ticket_from_before_a_restore_with_the_release_does_not_stop_the_pool` in `tests/upgrade/test_stored_state.py`.

**Cost.** None.
