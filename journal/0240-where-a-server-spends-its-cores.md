# Where a server spends its cores, at d1fa1db

**Problem.** 0234 left 1.7 idle cores at 11,050 steps/s. Is the next gain in the pool's protocol or in each server?

**Method.** Virtual machines of 8 Zen 5 cores on shared hosts, default settings, one run each. Capacity is from
`fleet --load-generator`, whose steps had 33.5 tokens, or 3.95 GOP.

## Capacity

| Servers | Steps/s: share within 2 s | Acked under overload | For each server |
|---|---|---|---|
| 1, four machines | 500: 12 to 100% | 370 to 560 | 450 |
| 8 | 3,700: 24% | 3,300 to 3,400 | 420 |
| 24 | 9,000: 100%. 11,050: 71% | 10,200 to 10,500 | 430 |
| 36 | 12,000: 96.9%, just after the start. 15,500: 99.3% | Not reached | 430 or more |

These hosts did not repeat 0234's 11,050. **The wrong guess was that scaling loses a third.** It is linear to 36 servers: one
server alone is no faster, because it runs the whole optimizer instead of waiting for an exchange.

## Roofline

| Level | TOP/s | Steps/s | Share |
|---|---|---|---|
| `vpdpbusd` on registers, 8 threads (`experiments/precision/vnni_peak.c`); 4.0 to 6.5 on 24 machines | 4.8 | 1,220 | 100% |
| oneDNN's products; 3.3 to 5.5 on 6 machines | 3.9 | 990 | 81% |
| The engine's compute phase alone, on those 6 (median) | 2.9 | 735 | 60% |
| A member of the saturated pool of 24 | 1.7 | 430 | 35% |

| Cores of that member | Compute threads | Other user time | Kernel | Stolen | Idle |
|---|---|---|---|---|---|
| Mean of 16 servers | 4.5 | 0.8 | 1.1 | 0.25 | 1.4 |

The tunnelled network is about one of those cores, and follows the bytes: 22 MB a round each way between peers, and 35 kB a step.

| Change | Estimate |
|---|---|
| No idle cores, and a third fewer bytes: 5.9 cores compute | 1.3x |
| A tenth fewer operations, and kernels at 78% of the instruction limit instead of 63% | 1.35x |
| Both | 1.75x; the target is 1.6x |

## Latency and failures

A separate driver ran real `Device` processes behind 2% loss and a round trip of 40 to 60 ms. `verify` passed on every
machine of every run, over 2.5 million steps.

| Servers | Event | Worst 10 s within 2 s | p99 there |
|---|---|---|---|
| 24 | Steady, 2,770 steps/s. The median is 1.05 to 1.35 s. | 99.7% | 1.7 s |
| 24 | 8,000 more devices connect within 10 s, half in phase; 5,400 steps/s | 92.7% at first, then 96.7% | 2.8 s; 2.2 s |
| 24 | The coordinator loses power during that overlap; acks pause 1.2 s | 68% | 4.0 s |
| 8 | The coordinator loses power, at 700 steps/s | 96% | 2.4 s |
| 8 | It is paused for 20 s, at 1,040 steps/s | 94% | 2.6 s |
| 8 | Three are cut off from their peers but not from devices, at that rate | 87% | 4.8 s |
| 8 | One disk falls to 20 operations a second, at 300 steps/s | 20% | Skipped steps |
| 8 | All lose power, and are started 10 s later | No ack for 25 s | |

At a quarter of its capacity, the pool of 24 ran a round every 0.42 s, and its servers sent each other 13 times the bytes that
devices uploaded. The exchange sets that period, and a step takes about 2.5 periods. So more than half of the 2 s is spent
before anything fails. The slow disk stalled every round until its eviction, and that server was still out 90 s after it recovered.

## One server against 0.1.0

`splittune bench --servers 1 --server-cores 8 --compare-stock --duration-seconds 6`, alternating, on an idle machine with AVX2 only:

| Commit | Steps/s | Over stock Transformers |
|---|---|---|
| c286bea | 93; 134; 134 | 1.2; 1.5; 1.3 |
| d1fa1db | 250; 258; 223 | 3.3; 2.6; 2.4 |
