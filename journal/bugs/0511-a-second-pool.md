# A second pool of one job

**Found.** A model-labelled review of the journal. `create-pool` on an unmarked copy of the job, with an empty store, founds a second pool.

**Cause.** That command reads the same bytes as at the first creation. The argument of [0370](../0370-the-window-after-a-rollback.md) applies,
so no check can refuse it: a copy from before the creation, an empty store and empty disks are a rollback of everything to that time.
A token that `prepare` writes and `create-pool` consumes would be in that copy too. Binding the job to its directory's inode would also refuse a job that was only moved.

**Fix.** Only the detection. A device's ticket already stopped the second pool. A disk now names its job, so a server of the first pool
stops it too.

**Test.** `test_server_of_the_first_pool_stops_a_second_one` in `tests/simulation/test_histories.py`.
`test_pool_without_evidence_of_its_lost_commits_reuses_no_step_number` is expected to fail, for this case and for a rollback of everything.

**Cost.** None known.
