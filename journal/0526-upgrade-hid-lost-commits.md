# An upgrade counted as an operator's choice

**Found.** An independent, model-labelled test of [0500](0500-telling-histories-apart.md). A once-restored pool was rolled back to before its
upgrade. A server with 10 lost acks then exited alone, and the pool continued.

**Cause.** The first branch after an upgrade was deliberate if the ledger had ever recorded a rollback, so a second upgrade abandoned the first one's commits.

**Fix.** That rule is gone.

**Test.** `test_server_that_logged_a_lost_revocation_stops_the_pool` in `tests/simulation/test_histories.py`.

**Cost.** A disk that was given up under 0.3.0, and returns only after the upgrade, costs one more `confirm-access`.
