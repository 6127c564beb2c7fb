# A server without etcd never stopped

**Found.** An independent, model-labelled test of [0514](0514-data-from-another-history.md), which caused it. SIGTERM did not end a server that had lost only etcd.

**Cause.** It could not confirm its peers' later commits, so it discarded their inventories and saw no copy of its history.

**Fix.** Without etcd, an inventory needs no confirmation. Weights and step records still do.

**Test.** `test_server_that_cannot_confirm_its_peers_commits_completes_a_planned_stop` in `tests/simulation/test_histories.py`.

**Cost.** None known.
