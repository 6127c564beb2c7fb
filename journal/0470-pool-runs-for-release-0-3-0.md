# Pool runs for release 0.3.0

**Problem.** Measure the pool with sampled rows (0420) against 0.2.0, and offer it all 60,000 devices. Virtual machines of 8 AMD EPYC cores with VNNI on shared hosts,
default settings, and kernels compiled for Zen 4 in both releases. The 8 servers ran dee8ce4, and the larger pools f07ae29, whose kernels are 0.4% faster.
**The goal of 1.6 times 0.2.0 was missed: the ratio is 1.4.**

## Against 0.2.0 on 8 servers

The releases alternated on the same machines, each with a new pool, its own load generator and 12 s at each rate.

| Run | Sum of the instruction limits, TOP/s | Steps/s offered: share within 2 s | Ratio |
|---|---|---|---|
| 0.2.0 | 40.1 | 3,850: 99.3%; 4,050: 100%; **4,250: 100%**; 4,460: 97.9%; 4,680: 54% | |
| New | 38.7 | 5,650: 86%\*; **5,930: 99.3%**; 6,230: 82% | 1.40 |
| 0.2.0 | 41.5 | 4,190 and 4,400: 100%; **4,620: 100%**; 4,850: 59%\*; 5,100: 76% | |
| New | 41.9 | 6,170: 95%; **6,470: 100%**; 6,800: 79% | 1.40 |
| 0.2.0 | 40.0 | 4,040 and 4,240: 100%; **4,450: 100%**, and no higher rate was offered | |
| New | 41.0 | 6,020: 98.4%; **6,320: 99.9%**; 6,640: 98.9% | At most 1.42 |

In the starred stages, some load processes started late. A trial at dc1c41d on other hosts gave 6,110 against 3,970, but there 0.2.0's next stage started late too.

The passing rates are 58% of the instruction limit, counting the nominal operations, of which the kernels skip about a quarter (0423). A server then has 5.6 cores
in compute threads, 1.6 in other work and 0.7 idle. **The first stage of a new pool always failed,** although a higher rate passed afterwards. Untrained weights let the sampling skip
fewer rows, and devices start evenly spread over servers whose speeds differ by half. `verify` passed P1, P2, P4 and P5 after the last run; precomputed activations cannot show P3.

## 24 servers

| Run | Limits, TOP/s | Offered | Acked | Within 2 s |
|---|---|---|---|---|
| 0.2.0 | 124 (4.3 to 7.3 each) | 12,560; 13,310; 14,110 | 9,530; 9,740; 9,710 | At most 14% |
| New | 120 (3.8 to 6.4 each) | 15,740; 16,690; 17,680 | 14,050; 15,780; 16,260 | 30%; 79%; 73% |
| New, 180 s | | 14,700 | 14,700 | **98.4%**; median 1.38 s, p99 2.38 s |

We chose the rates from earlier hosts, and both releases were overloaded at all of them, so **these runs give no ratio of the highest rates.** In an overload the new pool
acked 1.6 to 1.7 times as much, but 0.2.0 loses capacity there.

The long run missed 99% in its first 17 s, after a warm-up of only 5 s in which 36,800 new devices started together. The remaining 163 s had 99.97%, with 1.8 idle
cores. The servers' speeds ranged from 20 to 52 tokens/ms, so the likely cause is the time that the routing takes to move devices. 14,700 steps/s are 46% of the limit. A round's reduction takes
0.25 s here and 0.15 s on 8 servers. `verify` passed as above on all 11 shards.

## Lossy links

| Run | Result |
|---|---|
| 8 servers, 2,000 steps/s; one disk at 20 operations a second for 15 s | 100% in every second |
| The same; servers 1 to 3 lose their peers and etcd | 97.0% in the worst 10 s, and a p99 of at most 2.5 s there. The new epoch began after 0.8 s. |
| 24 servers, 5,500 steps/s; the coordinator loses power | 99.5% in the worst 10 s, and a p99 of at most 1.8 s there |
| 24 servers; 8,000 more devices arrive within 10 s, and half of all devices are in phase | **98.2%** from 10 s after the first, against a target of 99%. The late steps are in the bursts. |
| 24 servers, 3,000 steps/s from 8,000 device processes | **Invalid:** 84%, because 8 of 11 device machines started late or had no idle CPU. The other three had 100%, a median of 0.74 s and a p99 of 1.24 s. The servers wrote 6.4 MB/s, or 0.55 TB a day. |
| 5 servers, the same load | **61%**, with 2,870 steps/s acked. Three device machines started late, but the others had only about 72%. The servers' limits added up to 25.8 TOP/s. |

The first four rows used the load generator. With it, five other servers had carried 3,000 steps/s (0341).

## 60,000 devices on 38 servers

The machine time did not suffice for device processes, because a cluster of 36 machines had stayed idle for 11 minutes. Instead, 14 machines ran the load generator:
20,000 steps/s on lossy links, for 180 s after a warm-up of 20 s. One server was destroyed 158 s into that window. The limits added up to 199 TOP/s.

**The pool acked 18,440 steps/s, and 78% within 2 s.** It refused only 14 requests as overloaded, and its servers had 1.9 idle cores. `verify` passed as above on all 14 shards, over 3.6 million steps.

| Load machines | Before the server's loss | After it |
|---|---|---|
| 6 | 96% within 2 s; 97 to 100% in most periods of 10 s, and about 85% in three | Back at 99% after 12 s |
| 6 | The same | Fell to 0%, and did not recover in the remaining 20 s |
| 2 | Fell to about 2% during the warm-up and after 65 s, and never recovered | |

**A whole machine collapses, so the cause is something that its 4,286 devices share:** its CPU or its network tunnel. The busiest had 0.7 idle cores. Its devices kept getting about 850 acks a second,
with 0.41 timeouts for each. That ratio led to a fault of the client, which [0471](0471-recovering-on-a-shared-link.md) reproduces and fixes. The run was not repeated.

## Untried

- Fewer unsampled tokens gain 2% (0420). The large rounds are 0.4 points behind full training, of 1 allowed (0440), which leaves room for that or for a larger stale share.
- A device's first server could be chosen by capacity, which would remove the late steps after a sudden start. [0480](0480-sudden-starts-and-the-capacity-estimate.md) has since tried it.
- From 24 servers on, the idle cores suggest that the reduction's latency limits the rate. The minus pass in that gap was never built.
