# Commits during an election of etcd's leader

**Problem.** When etcd's leader was killed or paused, no step was acked for 2.4 to 3.2 s ([1302](1302-limits-of-members-and-devices.md)). The election took 1 to 2 s. A swap was sent once
([0046](0046-metadata-stores.md)), etcd lost it, the coordinator waited for its timeout of 2 s, and the round was aborted.

| Option | Verdict |
|---|---|
| Repeat a swap of the record every 0.1 s, on the next endpoint (chosen) | At most one copy takes effect, because the record never returns to an earlier value. After a copy has failed, a linearizable read shows whether another made the swap. |
| Repeat every swap, with a request id in a second key | Other keys can return to a value. It would add a key for each process, for swaps that no ack waits for. |
| An election timeout of 250 ms in `deploy/etcd.env` (chosen) | etcd's tuning guide asks for ten times the round trip between its members. A needless election now costs one repetition. |
| A commit point among the members | Not built. It would replace the fence that recovery, restores and successor jobs rely on, to save at most 0.5 s in a rare event. |

If the record has moved on before that read, the coordinator aborts as before, and applies the round if the next epoch's record contains it. Two servers that propose the same epoch may both be told that they succeeded, which is true of the record.

**Result.** `benchmarks/faults/recovery.py etcd`, with six servers of the reference model, in three runs. The longest gap between acks was 0.71 to 0.84 s after a kill and 0.72 to 0.80 s after a pause,
against 0.68 to 0.83 s without a fault, and no epoch ended. At 75 steps/s every step was on time. The two runs at 200 steps/s were at or above the capacity.

**Left.** The 40 ms from a quorum of disks to the commit on a cluster ([1433](1433-where-the-time-goes-with-int16.md)) were not shortened. One machine does not reproduce them.
