# A healthy server was demoted, and another evicted

Both appeared in the simulation once the exchange's new messages (1640) had changed its random sequences.

| Symptom | Cause | Fix |
|---|---|---|
| One of 40 uniformly slow pools demoted a member. | It was late in one round, so it started the next one late, and was left out. Both counted, and two counts demote. | Reports do not count against a member that the parent's plan has left out. A slow member may be demoted one round later. |
| A joining coordinator opened no round for two epochs, and was evicted. | Its link to one peer had failed in one direction. It still heard that peer, and presumably waited for it as a source until the lag timeout. | A request ends after the peer timeout if the peer's heartbeat says that it does not hear this server. |

`test_pool_in_which_every_member_is_slow_demotes_none` and `test_member_that_restarted_servers_cannot_reach_is_replaced_by_them` failed without the fixes.
