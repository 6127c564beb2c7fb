# A server of the pool before a restore or a recovery

**Found.** An independent, model-labelled test of recovery. One old server made `backup` save the abandoned pool. Another supplied wrong
step records to the recovered pool.

**Cause.** The old prefix's record stayed valid, and a recovery kept the `pool_id`, which was all that peers compared.

**Fix.** Both commands list etcd's keys, and retire the job's other records. They refuse if two members of such a pool answer, so that
testing a backup cannot stop production. A recovery changes the `history_id`, which peers compare. `backup` and `check-removal` refuse URLs
of two histories, and they and commands name the history in their requests.

A server with another store probes its members' addresses while most are silent. Once most have answered for another history, it refuses reads.
It then starts no epoch either: four old servers of nine had formed one without the others, and served again. It does not exit, and a test restore at one reused address is no majority.

**Still open.** If the new pool is at other addresses or unreachable, the old server reads the same bytes and gets the same silence as the last
survivor of its pool. That one must answer, since `backup` depends on it. No rule can treat the two differently. Old servers that are a majority probe
nothing; the same answers come from a test restore on a minority's machines. A successor job's handshake refuses the probe, and does so before its
confirmation too, while the old job must still be readable. Only a new exchange between jobs could separate those two, and only at reused addresses.
That was not built.

These options were considered later, and not built:

| Option | Why not |
|---|---|
| Refuse reads unless the state was confirmed recently | Every read already confirms it, with the server's own store, which is valid and does not know its successor. |
| Refuse reads without a majority of the last members | The last survivor could then not be backed up or exported, which loses the model. Two old servers of three still have a majority, and are the case of [0370](../0370-the-window-after-a-rollback.md). |
| Exempt only `backup` from that refusal | It would still save the abandoned pool, which was this bug's symptom. |
| At each start, retire the job's records that have an earlier timeline, for restores by 0.3.0 | That release allowed a test restore under another prefix of the same etcd. It leaves the same two records, so this would stop the real pool. |

**Test.** `tests/operations/recovery/test_documented_procedures.py`, and `test_running_server_does_not_follow_a_recovered_record` and
the two `test_server*_whose_store_no_recovery_has_reached_*` in `tests/simulation/test_histories.py`. The unreachable case is expected to fail.

**Cost.** About 3 s for the probe of a previous pool. A recovery under a new prefix that drops commits needs `--allow-possible-loss`.
A minority that has found a test restore at most of its members' addresses continues only once those return, or after a restart without that test.
