# Where the time goes, with int16 forward passes

**Question, written before the run.** One server now computes a step in a little over half the time. What limits 24 of them, and where does a round's period go?
One machine cannot answer that: it has a sixth of the cores, no link between its servers, and no spread between hosts. The main job is defined on 24 servers, so that
is the smallest cluster, with 10 load machines and 3 for etcd. Release 0.3.1 runs on the same machines.

**Method.** Commit 12fb503c with default settings and `serve --trace-file`, on virtual machines of 8 Zen 5 cores with shared hosts, in 3 zones. 60,000 devices uploaded precomputed
activations. Each row is one run of 20 s after a warm-up of 10 s, in this order. *Lossy* is 2% loss each way, a round trip of 40 ms and segments of 1,460 bytes. The tables
are from `benchmarks/pool/trace_report.py`. `verify` passed P1, P2, P4 and P5 on one shard of the last pool.

**The limit.** The servers' instruction limits added up to 124 TOP/s in int8, from 2.5 to 6.8 each. A step is 6 units of 0.95 GOP (1300), so the limit is 21,800 steps/s.

## Capacity

| Release; links | Offered | Acked | Within 2 s | Median; p99 | Period | Idle cores | Stolen |
|---|---|---|---|---|---|---|---|
| New; lossy | 7,000, a new pool | 7,010 | 97.6% | 1.33; 2.28 s | 547 ms | 2.7 | 0.8 |
| | 3,000 | 3,000 | 99.99% | 0.92; 1.45 s | 314 ms | 4.3 | 0.8 |
| | **9,000** | 8,910 | **99.3%** | 1.30; 2.00 s | 547 ms | 2.1 | 0.5 |
| | 11,000 | 10,980 | 66% | 1.79 s; unacked | 679 ms | 1.3 | 0.5 |
| | 13,000\* | 10,410 | 43% | 2.18 s; unacked | 661 ms | 1.4 | 0.4 |
| | 15,000\* | 7,430 | 28% | Unacked | 514 ms | 2.4 | 0.6 |
| 0.3.1; lossy | **4,000,** a new pool | 4,000 | **99.2%** | 1.22; 2.00 s | | 3.1 | 0.6 |
| | 5,000 | 4,850 | 98.5% | 1.24; 2.09 s | | 2.6 | 0.5 |
| | 6,000 | 5,960 | 75% | 1.76; 4.27 s | | 1.9 | 0.6 |
| New; clean | 9,000, a new pool | 9,010 | 77% | 1.76; 3.22 s | 768 ms | 2.4 | 0.8 |
| | 12,000 | 12,010 | 91% | 1.61; 4.09 s | 656 ms | 1.5 | 0.5 |
| | 14,000 | 12,520 | 37% | 2.33 s; unacked | 672 ms | 1.1 | 0.5 |

\* These rows measure the load machines. Each has a single-threaded network tunnel, which took 0.97 to 0.99 of a core on every shard that collapsed at 15,000. Those retransmitted 9 to 28% of their
segments, and had at most 2% on time, while the two at 97% had 0.8 to 0.9. That may also be 0470's unexplained collapse. **On lossy links, a load machine carries about 1,100 steps/s.**

The new pool holds about 1.8 times the rate of 0.3.1 on time. **The target of 15,000 is missed.**

## One round at 9,000 steps/s, lossy

It has 4,916 steps and takes 547 ms. The limit is 225 ms, and with the measured 9.9 ms of CPU time a step it would take 253 ms on 192 busy cores. At 12,000 steps/s on clean links,
a step takes 9.6 ms, and the period is 1.8 times the limit.

| Milliseconds after the round opens; medians | Half of the members | 90% | Last | Mean tail |
|---|---|---|---|---|
| Steps taken | 87 | 93 | 107 | 15 |
| Computation started | 111 | 127 | 137 | 20 |
| Passes finished | 415 | 467 | 510 | 42 |
| Plan received | 528 | 534 | 541 | 12 |
| Last gradient computed | 523 | 596 | 674 | 81 |
| Last gradient sent | 546 | 606 | 727 | 113 |
| First update staged | 625 | 627 | 635 | 13 |
| Last own tile reduced | 731 | 765 | 790 | 16 |
| Last update staged | 834 | 843 | 858 | 10 |
| On disk | 858 | 876 | 884 | 13 |
| Committed | 897 | 908 | 927 | 16 |
| Acked | 907 | 919 | 945 | 17 |

| A step's latency, ms | Median | p99 | Median at 3,000 steps/s |
|---|---|---|---|
| Queue and admission | 255; 22 | 675; 85 | 154; 11 |
| Passes; weight gradients | 321; 119 | 492; 228 | 141; 37 |
| Exchange | 263 | 426 | 203 |
| Disks and etcd | 64 | 146 | 62 |
| On the server | 1,076 | 1,664 | 689 |
| On the device, with both transfers | 1,297 | 2,000 | 920 |

| A mean server's 8 cores | Cores |
|---|---|
| Computing: passes and gradients; reductions, commits and scheduling | 3.69; 0.13 |
| Sending: the front end; the event loop; the kernel's threads and the tunnel | 0.32; 0.31; 0.90 |
| Disk | 0.03 |
| Stolen by the host | 0.47 |
| Idle | 2.10 |

| Why compute threads did not run | ms a round | Cores lost |
|---|---|---|
| The take waits for the parent's first update, with 183 steps queued | 64 | 0.92 |
| The admission's round trip | 24 | 0.36 |
| The parent's remaining updates | 152 | 1.07 |
| Passes: no core, or no ready task | 202 | 0.97 |
| Weight gradients: the same | 61 | 0.37 |
| The plan, which waits for the slowest member | 36 | 0.52 |

Of those cores, 1.47 were threads that were ready and waited for a core. A member sends 16.0 MB a round at any load: 9.1 of updates, 6.5 of gradients and 0.4 of scores. It writes 2.6 MB.

**Why the last were last.** In 84% of the rounds, the last member to compute had slower cores, by 118 ms on average; it had no more tokens than the others. Those hosts stole up to 3.7 of
8 cores. In 78%, the last reduction waited for late gradients.

## What stands in the way

1. **Waiting: 2.9 cores** go to the take, the admission, the plan and the updates. The early take needs 90% of a full round in the queue, so below saturation every member idles for about 120 ms a round.
2. **The exchange takes 260 ms** whatever the load, and sets both the period's floor and the median at 3,000 steps/s. Updates are 57% of its bytes, and carry the optimizer state.
3. **The tail: 113 ms** from 90% to the last gradient. Every tile waits for the member whose host is busiest, and a truncation cannot shorten its weight gradients.
4. **Routing.** A new pool was later at 9,000 steps/s than afterwards at 12,000, because devices start evenly spread over servers whose speeds differ by half. A demoted server computed nothing
   for a whole stage.

With 6.3 computing cores, 9.6 ms a step would give 15,700 steps/s. So 15,000 needs nearly all of the waiting removed, and a cheaper step too (1432).

**What failed.** The first cluster had AVX2 only, and the carried kernels were compiled for AVX-512, so no server started. It cost 22 of the 75 core-hours. Carry kernels for both.
