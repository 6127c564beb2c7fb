# Runs of the planned rounds, and of a 1.4B model

**Problem.** Reach 1.6 times the rate of 0.2.0, serve 60,000 devices at once, and run Pythia-1.4b on 24 servers. **The ratio was missed by far.**
Virtual machines of 8 Zen 5 cores on shared hosts, default settings, and commit 70474f2 unless stated. Each release used its own load generator.

## Against 0.2.0

Share of steps within 2 s, with precomputed activations, 15 s at each rate.

8 servers, alternating. Their instruction limits were 5.8, 4.9, 6.2, 5.4, 5.5, 5.1, 5.2 and 4.9 TOP/s. The 1.4B run used other machines meanwhile.

| Run | 0.2.0 at 3,900 | 4,200 | New at 4,500 | 4,800 | 5,100 | 5,400 |
|---|---|---|---|---|---|---|
| 1 | 100% | 99.7% | 100% | 100% | 95.9% | 79.8% |
| 2 | 100% | 99.7% | 99.99% | 100% | 94.7% | 75.8% |
| 3 | 100% | 100% | 100% | 99.2% | 99.5% | 96.3% |

24 servers, once. Their limits were 5.0, 5.1, 5.0, 5.6, 5.3, 4.9, 5.4, 4.9, 6.0, 5.3, 4.8, 4.4, 5.5, 5.6, 5.2, 4.1, 4.7, 4.2, 4.7, 5.0, 4.1, 5.4, 5.3 and 4.7 TOP/s, or 120 in all.

| 0.2.0 at 10,000 | 11,200 | 12,400 | New at 13,000 | 14,200 | 15,400 |
|---|---|---|---|---|---|
| 99.7% | 100% | 99.8% | 99.9% | 100% | 97.8% |

**The ratio is about 1.15 to 1.2, and that is an upper bound:** 0.2.0 passed the highest rate that we offered it, although its p99 of 1.6 to 1.8 s shows that it was near its limit.
Earlier runs on other hosts had suggested 1.3, but their baseline was overloaded, and one was biased by a client that repeated uploads.

## Where the cores go

A server of the 24, as the mean in cores:

| | Compute threads | Event loop | Front end | Optimizer and other threads | Tunnel | Other kernel time | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| 0.2.0 at 12,400 | 4.6 | | | | | | 0.17 | 1.5 |
| New at 15,400 | 4.9 | 0.39 | 0.33 | 0.23 | 0.30 | About 0.5 | 0.15 | 1.2 |

- The kernels do 1.1 times the tokens a core-second (0280), not 1.35.
- On 24 servers the threads still wait 80 ms of each 580. The first block's updates arrive 180 ms after the mean member's last gradient, against 95 ms on 8 servers,
  because the slowest of 24 sets that time. Stale steps fill about 75 ms of it.
- Just below the limit, few members have a backlog, so stale steps are rare: 5% at 13,000 steps/s and 11% at 14,200.

Untried: stale steps without a backlog, a stale share that follows the measured gap, a deadline for each member that includes its weight gradients,
the minus pass in the gap, and the two skipped products of 0281.

## Failures on 8 servers

1,700 steps/s from the load generator over lossy links, one run, before the last kernel changes.

| Event | Worst 10 s within 2 s | p99 there |
|---|---|---|
| One disk falls to 20 operations a second for 20 s | 100% | |
| 3 servers, with the coordinator, lose their peers but not their devices | 89% | 3.4 s |
| The coordinator loses power | 99.7% | |

In the partition, the new epoch began after 0.85 s and its first round committed after 1.4 s. 92% of the late steps were on two of the four load machines, whose
workers stalled for up to 0.7 s, probably in TLS handshakes. We did not repeat it with more machines. The short rounds after the abort also carried only
1,650 steps/s, which drains no backlog.

## Pythia-1.4b on 24 servers

Commit 92b087c with the two fixes below, and random weights. [Sizing](../docs/sizing.md#24-servers) has the results.

The first attempt failed within three minutes. The exchange fills every link for 13 s, heartbeats came later than 0.8 s, and healthy servers were evicted twice. Each
eviction was followed by three short rounds of 40 steps a member instead of 105, which took as long as full ones. `prepare` now scales the peer timeout, and a round that memory limits is
never shortened.

In the second attempt no server was evicted for silence or lag. But when the replacement joined, the fourth change of members in six minutes, three servers filled their 8 GB
data volumes with snapshots. They were evicted, freed the space and joined again 45 s later; commits paused for over 20 s. The estimate of 6.5 GB does not cover that case.
Offering 180 steps/s to a pool that serves 178 built a backlog, so the latency is that of an overload. Several healthy servers were demoted to `NO_TILES`. The stalls of the event loop,
0.76 s in the first rounds and 1.46 s around the start of the export and a snapshot, were not profiled.

Untried: computing the late blocks' weight gradients during the backward pass, which would start the exchange about 2 s earlier.

## Three minutes at 14,600 steps/s

24 servers acked 99.79% of the precomputed steps within 2 s, and 98.44% in the worst 10 s. The median was 1.35 s and the p99 1.83 s. That is 46% of the
instruction limit. `verify` did not run.

## Device processes

Lossy links, one run each.

| Servers | Devices; steps/s offered | Duration | Acked steps/s | Within 2 s | Median; p99 |
|---|---|---|---|---|---|
| 24 | 8,000; 3,000 | 25 s | 2,977 | 100.00% | 0.68 s; 1.04 s |
| 24 | 8,000, and a second shift of 8,000; 5,393 on average | 55 s | 5,129 | 94.6% | 1.14 s; 2.77 s |
| 5 | 8,000; 3,000 | 50 s | 2,326 | 4.4% | 4.09 s; not acked |
| 34 | 60,000; 20,000 | 215 s | 15,137 | 3.0% | 4.56 s; not acked |

- In the first run the servers wrote 8.0 MB/s each, or 0.69 TB a day, and a device spent 14.3 ms on a step.
- In the second, the shift arrived within 10 s, with half of its devices in phase. The worst seconds before any fault had 88% and 94%. The coordinator lost
  power about 2 s before the load ended, and the last four seconds had 24%, 4%, 47% and 94%. So the run shows neither event cleanly, and no recovery.
- The five servers had limits of 5.1 to 6.2 TOP/s, and computed only 18.6 tokens/ms. They refused 90,629 requests as overloaded.
- The last run was planned for 35 servers, and one was lost before it. Its servers computed 20.5 tokens/ms, against 25.8 at 14,600 steps/s, probably because
  77 device machines shared their hosts. Rounds took 0.71 s, with 3.75 cores computing and 1.5 idle, and 2.57 million requests were refused as overloaded.
  One server was destroyed after about 202 s. `verify` passed P1 to P5 on all 77 shards.
