# A server of the pool before a restore or a recovery

**Found.** An independent, model-labelled test of recovery. One old server made `backup` save the abandoned pool. Another supplied wrong
step records to the recovered pool.

**Cause.** The old prefix's record stayed valid, and a recovery kept the `pool_id`, which was all that peers compared.

**Fix.** Both commands list etcd's keys, and retire the job's other records. They refuse if two members of such a pool answer, so that
testing a backup cannot stop production. A recovery changes the `history_id`, which peers compare. `backup` and `check-removal` refuse URLs
of two histories, and they and commands name the history in their requests.

**Rejected.** Peers could tell a server with another etcd that it is superseded. But a test restore at a reused address would then end every
production server. So an old server that has its own etcd still answers reads.

**Test.** `tests/operations/recovery/test_documented_procedures.py`, and `test_running_server_does_not_follow_a_recovered_record` in
`tests/simulation/test_histories.py`.

**Cost.** About 3 s for the probe of a previous pool. A recovery under a new prefix that drops commits needs `--allow-possible-loss`.
