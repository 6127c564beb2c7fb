# Taking bytes off the exchange's critical path

**Problem.** On 24 servers, 200 to 260 ms passed from a member's last gradient to its last staged update, at any load (1433). The target was 100 ms, with half of the bytes and CPU time.

**Method.** `benchmarks/pool/exchange.py` runs the production exchange and transport in network namespaces, behind links of 100 MB/s, 8 times slower than real time. Computation is a sleep.
*Light* has the cluster's timing at 3,000 steps/s: gradients take 30 ms, a reduction 12 ms, and the members' delays have a mean of 20 ms. *Heavy* has 90, 22 and 30 ms.
Times are means over the members and 4 rounds, from the mean member's last gradient. The old exchange takes 236 ms there, so the links explain the cluster's time. **No cluster has run the new one.**

## The limit

| A mean member's uplink | MB | ms |
|---|---|---|
| Gradients | 6.8 | 68 |
| Updates of the weights | 3.7 | 37 |
| Optimizer states for three other holders; for the other 20 members | 0.7; 4.8 | 7; 48 |

Nothing left before the plan, which waits for the slowest member. So the old exchange took that wait, 160 ms of bytes, and a reduction. The slowest member's uplink remains the limit. It starts
14 ms after the origin in the light case, and needs 112 ms without the last 4.8 MB.

## Options

| Light load, one run each | Staged, ms | With all states, ms |
|---|---|---|
| Before | 236 | 236 |
| Gradients leave before the plan, for the last round's owners | 217 | 217 |
| States follow the updates | 172 | 234 |
| Both | 150 | 211 |
| Both, but states leave at once, with the lowest priority | 170 | 186 |
| Both, with a window of 2 MiB; of 5 MiB | 155; 151 | 215; 211 |
| Both, with gradients of 4 levels | 133 | 194 |
| Both, and all gradients precede all updates | 131 | 197 |
| **That, and each owner's last tile waits for the plan** | **134** | **200** |

| Three runs each; *before* is the new code with the old order and message sizes | Staged, ms | With all states, ms | Transport's CPU time, ms |
|---|---|---|---|
| Light, before | 227, 242, 229 | The same | 91, 94, 87 |
| Light, now | 135, 133, 134 | 201, 198, 200 | 133, 113, 111 |
| Heavy, before; now (one run each) | 198; 127 | 198; 186 | 89; 127 |

**The target of 100 ms is missed.** From the slowest member's last gradient, 90 ms remain at light load, and 61 ms at heavy load.

- **A member votes before it has all states, but commits and applies only afterwards.** The states then travel while the disks sync, and an acked round is in as many memories as before. Updates carry their owners' checksums,
  so that the manifest does not wait. A commit without that wait would let four failed holders take a round with them that the others could otherwise repeat.
- **An update is staged in a buffer of its whole size,** and its state is filled in later. The log, catch-up, snapshots and backups see the same bytes as before.
- States leave once their owner has staged every update, or 0.1 s after its last one. Without that timeout, one lost update blocks every member.

## What failed

- **Sending all gradients early hid a slow coordinator.** It had been found by its late updates, since it got the others' gradients only after its own delayed plan. With long delays everywhere, the new owner of a moved tile
  looked late instead. Four simulation tests found this. Holding one tile back for each owner restores the old chain of messages for 3 ms, but leaves nothing to send early from 57 members on.
- **Wrong guess:** an update was thought to be more urgent than a gradient (0310). The slowest member then delays its own gradients, which every update needs. A large back keeps that order beyond 128 tiles.

## Not built: the bytes are unchanged

| Option | Gain | Why not |
|---|---|---|
| States only to the holders | 30% of the bytes | The loss of four servers would stop the pool, or lose acked state. Today any majority continues from its memory. |
| An erasure code over all members | About 25% | As durable, but every reader of a state would first have to collect it: a moved tile, a snapshot, a backup, a joining server. |
| Gradients of 4 levels | 8%, and 17 ms at light load | It needs the quality row of 60M tokens, about 5 core-hours. Smaller paired runs did not finish on the busy machine. |
| Equal shares for 24 owners | At most 20% of the busiest link | Muon needs whole tiles in large rounds (0262). |
| A parallel or incremental reduction | Under 10 ms | |

**CPU time rose,** by 20 to 40 ms a round in the slowed benchmark, where every event finds cold caches. A member sends and receives about 45 more messages. One message for all of an owner's states would halve that.
In the benchmark, 44% of the transport's time is the interpreter, 33% the kernel and 9% the cipher.
