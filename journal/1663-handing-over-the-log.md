# Handing the log over beside the rounds

**Problem.** The holders of an epoch were its members, so every join, stop and failure moved tiles, and the first commit waited for a snapshot on every disk. That took 0.5 s of a failure's 1.3 s with the reference
model ([0372](0372-rounds-after-a-failure.md)). With 1.2B weights, a snapshot stopped the acks for 37 to 73 s ([0450](0450-one-server-at-real-size.md)).

| Option | Verdict |
|---|---|
| Write the next snapshots before the epoch changes | A joiner would have to log rounds of which it has no manifest, and a failure gives no warning. |
| Commit first, and write the snapshots afterwards | Rejected in [0251](0251-committing-on-the-fastest-disks.md): acks would depend on pieces that have lost copies. |
| Keep the previous holders until the next ones are ready (chosen) | It covers joins, stops and failures of one holder of a tile. |

**Design.** If the holders that are still members have three copies of every tile, in two zones, the new epoch keeps the holders. Each member logs the tiles of both placements, and writes one snapshot of them.
When the heartbeats show such snapshots on a quorum of the next holders, the coordinator sets `is_handover_ready` in its commit, and the next manifest names the members as holders. An idle pool runs empty rounds for that.
The watermark stays during the handover, since it would otherwise overtake a slow disk's snapshot again and again.

**Safety.** The old rule for an epoch's first round now also applies to the round that changes the holders: a member votes only once its disk has every piece of its tiles from the manifest's watermark on, and writes a snapshot otherwise.
The heartbeats only make that snapshot unnecessary. A log entry counts only if it has all tiles that the record assigns to its disk, which was formerly checked once, at startup. A holder that is not a member has an empty start id, and cannot vote in a roll-forward.

**Cost.** Until the handover ends, a tile can have three disks instead of four, so a slow one delays commits. A member writes up to twice as many tiles. The loss of two holders of a tile, as with most zones, still waits for snapshots.

## A log at its size limit

A disk without spare space logged four rounds during a snapshot, and then none until the snapshot ended. Each of those rounds now waits for its share of the snapshot. The total delay is the same, since the log's size is bounded.
A larger bound was rejected, because `prepare` and `doctor` state it. By 0450's figures, a snapshot of 110 s would give gaps of 27 s where a round takes 17 s; that was not run again.

## Results

In the simulation, with the longest time between two commits:

| Event | Before | After |
|---|---|---|
| One of 4 or 6 members stops, and each sync of a snapshot takes 5 s | At least 5 s | Under 5 s, which is the test's limit |
| One of 4 or 9 members is killed and returns with an empty disk, and each such sync takes 1 s | Not run | Under 1 s |
| A snapshot of 3 s on a disk without spare space | 3.0 s | 1.05 s |

`benchmarks/faults/recovery.py`, with six servers of one thread and the reference model in three zones, at 75 steps/s, which is about half of their capacity. It is one run, without a comparison with the previous code.

| Event | Longest gap between acks | Acked within 2 s in the worst 10 s |
|---|---|---|
| None | 0.68 s | 100% |
| The coordinator is killed; it joins again | 0.59; 0.82 s | 100%; 100% |
| It pauses for 4 s, and joins again | 1.04 s | 93.8% |
| It stops as planned; it joins again | 0.65; 0.82 s | 93.5%; 100% |
| A zone is paused; it resumes | 1.74; 0.74 s | 87.2%; 100% |

The pause and the planned stop miss 99%. The stop's slowest step took 9.1 s although the rounds continued; its cause was not traced.
