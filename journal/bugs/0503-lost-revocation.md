# A lost commit that held only a command

**Found.** A model-labelled review of the journal, then reproduced. Servers that had logged a revocation joined a pool that had lost it,
without a message.

**Cause.** A returning server compared only its last step record.

**Fix.** It compares its ancestry ([0500](0500-telling-histories-apart.md)), exits, and stores a pending `RecordRollback` in the record.
That ends the epoch, and the members commit it.

**Test.** `test_server_that_logged_a_lost_revocation_stops_the_pool` in `tests/simulation/test_histories.py`.

**Cost.** Such a server now stops the pool until `confirm-access`.
