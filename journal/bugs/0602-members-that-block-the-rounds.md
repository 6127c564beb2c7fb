# A member that sent heartbeats but could not work stopped the pool

**Found by** independent, model-labelled tests of durability and of the contracts with outside parts.

**Symptom.** Four faults of one machine ended all acks: a name that stopped resolving, an expired certificate, a path to etcd that lost
large requests, and a hung disk. Each gave new epochs with the same members for as long as it lasted.

**Cause.** `decide_membership` answered an abort or a stall with the same members, however often it repeated. Heartbeats show only that
one established connection carries small messages, and polls only that etcd answers small requests. A server that was evicted for a hung disk
still called itself eligible.

**Fix.** One rule: if the previous epoch had the same members and no step has committed since, the next one omits the blocker.

| The epoch | The blocker |
|---|---|
| Aborted before its first commit | The members that aborted both epochs, if they are at most half. With one abort, non-finite uploads evicted healthy members. |
| Stalled, and some link fails its probe | The worst-connected members, as for heartbeats |
| Stalled otherwise | Heartbeats name the members that each one waits for. The blocker is the end of that chain. |

A member probes its links when the same members start another epoch, with 64 KiB in each direction. No server joins until it has
exchanged such a probe with every member. A swap that got no answer is followed by one of the same size that cannot match, until etcd
answers; meanwhile the server counts as cut off from etcd. A server also stays out while a disk call has been pending for half of the lag timeout.
A fault that none of these checks detects is tried again after 16 s, 32 s, and then each minute.

| Option | Verdict |
|---|---|
| Omit each member in turn | Up to 24 failed epochs, with growing timeouts. |
| Only the chain of waits | With two unreachable owners and one computing member, it can blame the healthy one. Readmission needs a probe anyway. |
| Evict on a failed probe at once | A slow handshake on a busy machine would evict a member of a working pool. |

**Two more faults** showed in the simulation. `_is_stalled` read the previous epoch's heartbeats, and ended a healthy epoch. In a
partition, the smaller side could count the last unexpired member of the other side, reach a majority and evict the larger side. A peer that is
overdue no longer counts.

**Tests.** `tests/simulation/test_blocked_rounds.py`. Random schedules now also require acks while one such fault lasts.

**Cost.** Two new heartbeat fields and one new message. Each pair of servers opens its bulk connections at the start, instead of in
the first round. Two lost messages in a row can evict a healthy member for some seconds.

**A model-labelled test of this fix** found an epoch of two that never ended. Each member blamed the other for their failed link. The faulty one could not
reach the joining third server, so it repeated the same members, always before the healthy one acted. A change that keeps a known blocker now waits
longest (`test_blocker_in_an_epoch_of_two_is_replaced_by_a_joining_server`).

It found two more faults:

- The first version probed every link each 0.4 s while a member waited. On links of 3 Mbit/s that left nothing for the tiles, and stopped a pool that
  had worked. A working epoch now sends no probe, and an unanswered one is repeated at intervals that grow to 5 s.
- A member that accepted no new connection kept every restarted server out, until too few members were left. If omitting members gives a larger
  epoch for a whole lag timeout, the pool now does so.
