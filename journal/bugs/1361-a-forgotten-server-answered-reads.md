# A forgotten server answered reads

**Symptom.** After a restore or a recovery into another etcd, a server with the old options answered reads from the old model, against P4.

**Cause.** Its store cannot know that it is outdated, and the server sees exactly what the last survivor of a pool sees.

**Fix.** Three checks, each for what the previous one misses:

| Check | Stops |
|---|---|
| A read needs heartbeats from half of the record's members, unless an operator passes `--from-survivor` | A minority of old servers |
| Commands store the highest (timeline, version) that they have read, and a server behind it refuses them | An old majority, for that operator |
| A device sends its last ticket with `history` and `predict`, as with `begin` | An old majority, for everyone, from the first such ticket on |

| Other option | Why not |
|---|---|
| A lease | The outdated store would grant it. |
| More than half of the members | The second server of two would have no reader after one failure. |
| Let an operator's position stop the pool, as a ticket does | It is unsigned, and the test of a restore would then stop the real pool. |
| Pass `from_survivor` down to every read | A backup reads in five nested calls. A context variable covers the request's handler instead, and the default refuses. |

**Cost.** A read counts the members' heartbeats, and a minority waits one peer timeout before it refuses. Devices cannot read from the last
survivors. After a test restore with the same credential file, the operator must delete `operator.positions`; the refusal says so.

**Still possible.** Half of the old members, with the old store, answer a client that has never seen the new pool. No message reaches them that
could tell them apart from a healthy pool.

**Tests.** `test_server_whose_store_no_recovery_has_reached_answers_no_read`, `test_survivor_answers_only_a_command_that_asks_for_it`, and
`tests/operations/recovery/test_replaced_pool.py`.
