# Writes at light load

**Problem.** Logging the optimizer state may at most double what a lightly loaded pool writes. The first measurement was 1.6 times on 3
servers, and later ones were up to 3 times.

`python -m benchmarks.pool.light_load --workload paced`: the reference model at 28 steps/s for 40 s, servers of 2 threads, on one machine
whose other load was about 1.6 times its cores. Each figure is one run.

| Code | Servers | MB written | Rounds | Median ack, s |
|---|---|---|---|---|
| 0.2.0 | 3 | 1,854 and 2,295 | 63 and 68 | 0.65 and 0.66 |
| Logged state, snapshots every 128 rounds | 3 | 5,669 and 4,681 | 130 and 115 | 0.92 and 1.00 |
| The same, with a minimum period | 3 | 2,856 | 69 | 0.69 |
| 0.2.0 | 4 | 1,962 | 61 | 0.65 |
| Logged state, snapshots every 64 rounds | 4 | 5,351 | 89 | 0.68 |
| Every 128 rounds, with a minimum period | 4 | 3,822 | 70 | 0.72 |

**A wrong guess.** I first blamed the bytes of a round, and lengthened the snapshot interval. A small round's update is 13 MB instead of
8, and a pool of four or more has a fourth holder. Going from 32 to 128 saves 3 MB of 17 a round, and a restart replays up to four times as many
rounds. But the larger factor was the number of rounds.

**The cause.** The pacer holds steps for the latency target less twice the predicted ack time. Rounds now overlap, so once that hold reaches zero
they start as fast as their fixed cost allows. That cost saturates the cores, which lengthens the acks and keeps the hold at zero.

**The fix.** While the pool has fewer than 150 steps for a round, paced devices' rounds start at least 0.9 target round times apart. Above 240
steps/s that period shrinks with the rate, and closed-loop devices are not held. It halved the rounds on 3 servers and also lowered the latency.
The cost is that a step on a slow host may wait 0.63 s where it did not wait, which leaves less time for a failover in that round.

A fourth holder that writes only when the commit is late would save a quarter. It was not built: every slow sync would then cost that delay.
The last row has no snapshot in it. With their share, the ratios are about 1.5 on 3 servers and 2.0 on 4.
