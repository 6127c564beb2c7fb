# Committing on the fastest disks

**Problem.** A round waited for every member's sync. With one disk of 8 at 20 operations a second, 20% of steps were on time.
Every 32nd round also waited for a snapshot, which held all its tiles in memory and blocked the event loop for seconds at 1.2B weights.

## Who writes what

The figures are computed for 24 servers, 4 rounds a second, 9 MB of updates a round and a snapshot of 127 MB plus a 5 MB ledger every
32 rounds. The budget is 11.6 MB/s on each server.

| Option | Updates + snapshots, MB/s | Verdict |
|---|---|---|
| Every member writes everything, and any 3 commit | 36 + 16.5 | Over the budget. |
| 3 holders, all needed (before) | 4.5 + 2.6 | One slow disk delays every round. |
| Disjoint groups of 4 to 7, of which any 3 commit | 6 + 3.3 | A pool of 7 would write 2.3 times as much as before. |
| 4 holders of each tile within those groups, of which any 3 commit (chosen) | 6 + 3.3 | A third more than before at every pool size. It is the old placement with another count, so old logs use the same code. |
| 5 holders | 7.5 + 4 | At the budget, before the ledger and the history. |

Ledger updates and the history add about 0.6 MB/s at 3,000 steps a second, and 3.6 MB/s at 20,000. At that rate, an interval of 64 keeps
a server within the budget, and 0253 made the default 128. The interval no longer enters the manifest, so a rolling restart can change it.

## Holes

`LogWriter` writes one round at a time and keeps only the latest waiting one. A queue was rejected: on a disk that is slower than the
rounds it grows without bound, and the round that a quorum needs would wait behind useless ones.

A log with holes cannot follow the chain of manifest hashes, and a member whose manifest differs may have logged it before it learns so.

| Option | Verdict |
|---|---|
| Write only after the coordinator has announced its hash | Rejected. It puts a message between the coordinator's result and every sync. |
| Ask peers for the hash of a disk's last entry | Rejected. It adds a request to the path that serves recovery. |
| Keep 4 bytes of each needed round's hash in the record (chosen) | About 200 bytes of a 4 kB record. Each entry is checked alone. |

Heartbeats carry a bit for each round on the sender's disk, so `copy_count` is the minimum over tiles and rounds.

## Snapshots

A snapshot of one version needs either a copy of the weights or a stalled member, and a slow disk would need that for long. Recovery
already worked part by part, so each part now has its own version, and the snapshot is copied 4 tiles at a time while rounds continue.
Votes report each disk's latest snapshot. The coordinator records the version that a quorum has, and the next manifest moves the watermark
there, so members agree on the manifest without knowing the votes. The log is about 3 rounds longer for it.

An epoch with new holders still waits for a quorum of snapshots. Committing first was rejected: acked steps would then depend on older
pieces that have lost copies. An epoch with the same holders continues the log, and only a disk that lacks a piece or has shown damage
writes a snapshot before it votes. That saves a restarted server of 1.2B weights a write of 10 GB.

A first attempt wrote the round's entry and the snapshot concurrently. The simulation found within 400 schedules that a restart then
commits an intact round whose snapshot is torn. An entry now follows its snapshot and its parent's history.

## Rolling forward stays at startup

The design review suggested merging `roll_forward` into `recover-metadata`. If etcd is restored by one commit while the servers are down,
and the power failed before any history was flushed, the disks look exactly as after a crash before that commit. Without the startup rule
the pool would abort an acked round. A device's ticket reveals that only later, when other steps have taken the same numbers. So the rule stays.
One member's missing entry no longer proves that the round was uncommitted, so a server without the entry now votes too, and waits with the others.

## Results

In the simulation (8 members, 2 zones, syncs of 0.5 s on one disk, the coordinator's or another), the longest time between commits stays
at most 0.3 s with rounds of 0.1 s, and the epoch does not change (`tests/simulation/test_quorum.py`). Mutation tests remove the third copy, the
second zone, the snapshot's sync, the quorum for the watermark and the parts' versions, and the schedules detect each.
