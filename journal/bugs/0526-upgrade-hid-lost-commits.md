# An upgrade counted as an operator's choice

**Found.** An independent, model-labelled test of [0500](0500-telling-histories-apart.md). A once-restored pool was rolled back to before its
upgrade. A server with 10 lost acks then exited alone, and the pool continued.

**Cause.** The first branch after an upgrade was deliberate if the ledger had ever recorded a rollback, so a second upgrade abandoned the first one's commits.

**Fix.** That rule is gone. Without it, a disk that was given up under 0.3.0 stopped the upgraded pool once more. So a server whose log has no
ancestry now replays its ledger to find its timeline. If the pool has a later, confirmed one, the server exits alone. A disk that shares the pool's
last confirmation still stops it.

**Test.** `test_server_that_logged_a_lost_revocation_stops_the_pool` and
`test_server_that_was_abandoned_before_the_upgrade_exits_alone` in `tests/simulation/test_histories.py`.

**Cost.** Such a disk still costs one `confirm-access` if its ledger's log is damaged.
