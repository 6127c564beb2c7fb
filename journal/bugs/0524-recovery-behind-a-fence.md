# A recovery ignored the fence

**Found.** An independent, model-labelled test of [0502](0502-restore-within-one-epoch.md). With the fencing server named as lost,
`recover-metadata` exited with 0 and lost 10 acked steps and a revocation. When that server returned, it exited alone.

**Cause.** The command never read `fenced_by`. And a member that was named as lost counted as given up, although one lost member implies no loss.

**Fix.** The fence has the version that it proves. A recovery below it needs `--allow-possible-loss`, and suspends access. Naming a member
as lost no longer gives up its commits.

**Test.** `test_server_that_proves_a_restore_within_one_epoch_stops_the_others` in `tests/simulation/test_histories.py`.

**Cost.** None known.
