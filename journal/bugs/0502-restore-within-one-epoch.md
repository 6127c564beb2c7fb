# A restore of etcd within one epoch

**Found.** An independent, model-labelled test of recovery. A server proved the restore and exited, and two servers with old disks then
acked 140 step numbers again.

**Cause.** Only a later epoch fenced the record. Journal 0220 assumed that all members of an epoch have the proof, which is false for an old
disk.

**Fix.** Any proof fences it: a log entry, or the record that a running server has seen. A step record alone proves one commit, which
another member may still roll forward, so starting servers wait 20 s for that member and then fence.

**Test.** `test_server_that_proves_a_restore_within_one_epoch_stops_the_others` and
`test_step_record_alone_stops_the_servers_that_lack_its_round` in `tests/simulation/test_histories.py`.

**Cost.** If etcd goes back by one commit under running servers, the pool now needs `recover-metadata`; a restart used to suffice.
