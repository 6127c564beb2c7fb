# The main job at the default precision, at 4c1d67b

**Question, written before the run.** Release 0.3.1 halved one server's rate and doubled an upload, and no pool has run since.
One machine cannot answer these, because they depend on 24 hosts, their links and packet loss:

1. What rate do 24 servers hold now, with and without lossy links? Do they still meet the main job's peak through failures?
2. If the products were twice as fast again, what would limit the pool? The int8 switches stand in for that.

The main job is defined on 24 servers, so that is the smallest cluster. It has 10 load machines and 3 for etcd.

**Method.** Virtual machines of 8 Zen 5 cores on shared hosts, in 3 zones, with `fleet --load-generator`. Each row is one run of 18 or
20 s, in this order, on the same machines. *Lossy* is 2% loss each way, a round trip of 40 ms and segments of 1,460 bytes. The servers'
instruction limits (`experiments/precision/instruction_peak.c`) added up to 137 TOP/s in int8, 69 in int16 and 34.5 in float32. The run took 74 core-hours.

## Capacity

Cores and traffic are a server's means. The tunnelled network and the front end use the cores that are not listed.

| Arithmetic; links | Offered | Acked | Within 2 s | Median | Server's cores | Idle | Stolen | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|
| Default; clean | 5,500 | 5,500 | 99.1% | 1.38 s | 4.2 | 2.7 | 0.7 | 37 |
| | **7,000** | 6,910 | **98.9%** | 1.45 s | 5.1 | 2.0 | 0.3 | 38 |
| | 8,000 | 7,650 | 60% | 1.87 s | 5.6 | 1.4 | 0.4 | 38 |
| | 9,000 | 8,950 | 88% | 1.61 s | 6.4 | 0.8 | 0.2 | 44 |
| Default; lossy | 3,000 | 2,930 | 99.99% | 0.90 s | 2.7 | 3.8 | 0.7 | 69 |
| | **5,500** | 5,500 | **99.98%** | 1.00 s | 4.3 | 2.4 | 0.3 | 58 |
| | 7,000 | 6,960 | 93% | 1.58 s | 5.1 | 1.5 | 0.3 | 39 |
| Int8 passes, sampled; clean | 11,000 | 11,000 | 97.5% | 0.88 s | 3.8 | 2.9 | 0.6 | 72 |
| | 13,500 | 13,500 | 93% | 1.14 s | 4.1 | 2.6 | 0.5 | 53 |
| | 15,500 | 14,950 | 88% | 1.38 s | 4.4 | 2.3 | 0.5 | 44 |

- **Demotion costs capacity.** The pool did worse at 8,000 than at 9,000. Five healthy servers were demoted during the clean run, three of them to `NO_STEPS`
  for 30 to 45 s each. That fits the order of the results, but was not isolated.
- **Single load machines distort the figures.** At 11,000, eight of ten had at least 99.6% and one had 78%. In the lossy run at 7,000, nine had 95 to 97% and one 65%.
  The reports cannot tell a late load machine from a late pool.

## Roofline

A unit is one int8 pass over the back, 0.95 GOP a step. Today's step is 10 units: 4 for each float32 forward pass, and 2 for the backward pass.

| Products | Units | Limit on these machines, steps/s | CPU time of a step's computation |
|---|---|---|---|
| Today | 10 | 14,400 | About 15.6 ms |
| Int16 forward passes (1301) | 6 | 24,100 | About 10 ms, interpolated |
| Int8 passes, sampled | About 3.4 | 42,000 | About 6.0 ms |

The products already run near the instruction limit, so only cheaper products can shorten a step. With them, the rounds become the limit: 2.3 cores stay idle while steps are late.
At 10 ms and 6.4 computing cores, the pool would ack 15,400 steps/s. At 8.5 ms, it would ack 18,000.

## Failures at 5,000 steps/s, lossy

| Event | Within 2 s, in the 10 s around it |
|---|---|
| The coordinator loses power | Unknown. It was 91%, as in the 10 s before, when one load machine was probably late. |
| **That server rejoins** | **88%**; 34% in the worst second |
| A server pauses for 4 s, and rejoins | 97.7% |
| A planned stop; that server's return | 100%; 99.4% |
| A zone of 8 servers and one etcd member is cut off for 18 s | 15%, then 60%. The load is about what 16 servers can hold. |
| The zone returns | 46%, then 95%. It took 17 s to reach 99%. |

`verify` passed P1, P2, P4 and P5 on the one shard that ran it. Precomputed activations cannot show P3.

## One server

`splittune bench --servers 1 --server-cores 8 --compare-stock --duration-seconds 6`, alternating, on an idle machine with AVX2 only:

| Commit | Steps/s | Over stock Transformers |
|---|---|---|
| aa5105b (0.3.0) | 231; 208; 238 | 2.4; 3.2; 3.5 |
| 4c1d67b (0.3.1) | 96; 119; 127 | 1.0; 1.3; 1.6 |

One run of 4c1d67b on an Intel Ice Lake machine with VNNI gave 224 steps/s, or 2.8 times stock.

On the AVX2 machine, `bench` still divides by the int8 limit, so it reports 25 to 41% of a limit that float32 passes cannot reach.
