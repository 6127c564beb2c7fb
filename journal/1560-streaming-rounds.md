# Streaming rounds

**Problem.** At 9,000 steps/s, 2.9 of a server's 8 cores waited for the take, the admission, the plan or the updates (1433). A member took a round's steps once, so a step waited up to one
period for the take, and another for the passes. That limited the period to about 0.55 s, of which the exchange alone took 0.26 s.

| Option | Verdict |
|---|---|
| **Propose in batches until the coordinator closes the round** | Chosen. A step waits for one period instead of two, the admission overlaps with the passes, and all members stop together. |
| One take, as before, with a shorter exchange | Built too (1640). It is the variant `batches` of `experiments/scheduling/round_variants.py`. |
| Defer the minus pass into the exchange | Not built. The difference needs the plus pass's inputs of every nonlinearity: 40 kB a token in float16, and their second evaluation. That is an estimated 8% more CPU time, to fill 18% idle time on cores that share their siblings. |
| Compute before the admission | Not built. One refused step would shift every later microbatch, and a device's failover causes such steps. |
| Admit a step for the whole epoch, apart from the rounds | Not built. Every command, budget and change of the coordinator would have to void those claims. |
| A second packed copy, so that stale and fresh microbatches overlap | Not built. It saves about half a microbatch a round, and costs 3.6 GB with a large back. |

**Design.** The engine's tasks now come from a queue under one mutex, to which the caller appends microbatches. Above 1,024 tokens, microbatches already started at fixed offsets, so all but
the last are certain when their steps have arrived. The bits are therefore those of a round that had all steps from its start, and neither the step records nor `verify --deep` changed.

The stale steps are chosen before the round's size is known. They get a quarter of the smaller of the member's last two rounds. If they exceed a third at the close, the engine starts again.

## What failed

- **Holding the round open until enough fresh steps arrive** halved the simulated rate of devices that wait for their acks, from 80 to 45 steps/s, since none could arrive. A member now waits only
  while its last batch had steps. That gives 68 to 77. The simulated passes cost no time, so it shows only streaming's overhead.
- **A pool hung for two minutes at its first streamed round.** One of the appended arrays was writable, unlike the original, so Numba compiled every kernel again. All rounds now use the same
  arrays, and a test counts the signatures.
- **Batches hid a stall.** Each proposal counted as progress, so a blocked pool with retrying devices was not repaired for 36 s. They no longer count.
- **With a round trip of 0.3 s, members were left out** when a truncation crossed their proposal. The step count no longer waits for that admission.
- **A longer round** (below).

## The first cluster

**Question, written before the run.** Does streaming raise the rate that 24 servers hold on time, and which period suits it? One machine has no link between its servers
and no spread between hosts, which cause the waits. The same machines run the commit before streaming. 24 small load machines replace 10 large ones, whose tunnels saturated.

The hosts were Zen 4, with limits of 57 TOP/s in all, against 124 in 1433. That is 10,050 steps/s. They stole up to half of a server's cores, and varied between runs. Each row is one run
of 20 s on lossy links, with precomputed activations, before the other changes of this release to routing, the exchange and the kernels.

| Code | Offered | Acked | Within 2 s | Median | Period | On the server: median; p99 | Idle; stolen cores |
|---|---|---|---|---|---|---|---|
| One take | 4,000 | 3,470 | 1% | 7.7 s | 894 ms | 2.2; 3.4 s | 2.0; 1.6 |
| | 4,700 | 3,950 | 3% | 5.9 s | 841 ms | 2.5; 3.6 s | 2.4; 1.0 |
| | 5,400 | 3,490 | 3% | 12.6 s | 932 ms | 2.3; 4.5 s | 2.2; 1.5 |
| **Streaming** | 4,000 | 4,000 | 93.9% | 1.45 s | 742 ms | 1.1; 2.1 s | 2.1; 1.0 |
| | 4,700 | 4,670 | 95.8% | 1.35 s | 684 ms | 1.0; 1.8 s | 1.9; 0.7 |
| | 5,400 | 5,390 | 76.5% | 1.76 s | 707 ms | 1.4; 3.4 s | 1.4; 0.7 |
| Streaming, `target_round_seconds` 1.05 | 4,000 | 4,000 | 69% | 1.76 s | 1,027 ms | 1.4; 3.3 s | 2.4; 0.9 |
| | 4,700 | 4,700 | 67% | 1.76 s | 907 ms | 1.4; 2.9 s | 2.0; 0.8 |
| | 5,400 | 5,260 | 44% | 2.13 s | 942 ms | 1.7; 3.2 s | 1.6; 0.8 |

The hosts stole more from the first run, so its rows overstate the gain. An earlier streaming run, at 7,000 to 12,500 offered, acked 4,500 to 5,290.

**Wrong guess:** that the saved latency should buy a longer round. It gained no capacity here, because 600 ms pass from the close to the acks: 137 to drain the passes, 80 for the median member's
weight gradients, 130 more for the slowest, 160 until the last update, and 90 for the commit. In 83% of the rounds, the last member had slower cores, and a few members were last in most of them.
So the next variant had each member report its time from a truncation to its last gradient, and truncated it earlier by its excess over the median.

## The second cluster

**Question, written before the run.** With the new exchange, routing and kernels, what rate do 24 servers hold against 0.3.1 on the same machines, and what does each part of the round gain by
itself? Separate runs differed by more than the variants do, so the servers switch between the variants every 6 s.

Commit ad039e5e ran on Zen 3 hosts **without VNNI**, with limits of 41 TOP/s in int8 and 20 in int16. A step took 34 to 36 ms, against 20 in the first cluster and 9.6 in 1433, so these rates
say nothing about the target. **0.3.1 did not start,** because the job had been prepared by the new release. Prepare it with the old one.

| Offered; one run of 20 s each | Acked | Within 2 s | Median; p99 | Period | Stale | Idle cores |
|---|---|---|---|---|---|---|
| 2,400, a new pool | 2,390 | 99.5% | 1.27; 1.96 s | 597 ms | 5% | 2.8 |
| 3,000 | 3,000 | 92.7% | 1.48; 2.54 s | 696 ms | 14% | 1.8 |
| 3,500 | 3,350 | 54% | 1.96 s; unacked | 773 ms | 21% | 1.5 |
| 4,000 | 3,540 | 32% | 2.89 s; unacked | 769 ms | 22% | 1.2 |

| Variant, at 2,800 steps/s; about 20 rounds each | Period | On the server: median; p99 | From the median member's last gradient to the last |
|---|---|---|---|
| Streaming, with the early truncation | 676 ms | 1.16; 2.08 s | 151 ms |
| **One deadline for all** | 622 ms | 1.01; 1.64 s | 148 ms |
| 10 microbatches in progress instead of 16 | 651 ms | 1.15; 2.73 s | 111 ms |
| A deadline of 0.5 of the target instead of 0.7 | 578 ms | 1.12; 2.21 s | 169 ms |
| A deadline of 1.0 | 796 ms | 1.19; 2.07 s | 189 ms |
| One take | 657 ms | 1.41; 2.00 s | 200 ms |

The variants ran in this order, and each inherited the backlog of the one before, so the p99 values are unreliable. The script now shuffles the order.

- Streaming by itself lowers the median by 0.25 to 0.4 s.
- **The early truncation gained nothing,** and is now `experiments/scheduling/early_truncation.patch`. These hosts stole little, so the last member was the one with more tokens in 90% of the rounds. Truncating
  it earlier only added to its backlog. It was not tried on hosts like the first cluster's.
- **Too few steps were stale,** while 2.0 cores waited for updates. A round had 2,800 tokens on these hosts, so the stale steps were chosen before the 1,025 from which any microbatch is certain, and the engine
  used none of them. It now waits for their microbatches.

## The third cluster

**Question, written before the run.** What rate does commit f63cd8c0 hold against 0.3.1 on the same 24 servers, and do its stale steps now fill the wait?

The hosts were Zen 4 with VNNI and 62 TOP/s in all, half of 1433's, so the limit was 10,950 steps/s. A step took 18.5 to 19.2 ms. Each row is one run of 20 s, in this order, with the
settings and links above. The releases did not alternate. `verify` passed P1, P2, P4 and P5 on one shard of the new pool.

| Release | Offered | Acked | Within 2 s | Median; p99 | Period | Stale | Idle; stolen cores |
|---|---|---|---|---|---|---|---|
| New | 3,000, a new pool | 2,990 | 95.7% | 1.38; 2.28 s | 710 ms | 15% | 3.6; 0.8 |
| | 4,200 | 4,200 | 98.8% | 1.33; 2.04 s | 707 ms | 20% | 2.5; 0.9 |
| | **5,000** | 4,910 | **99.5%** | 1.19; 1.92 s | 657 ms | 21% | 2.1; 0.6 |
| | 5,800 | 5,060 | 33% | 2.43 s; unacked | 807 ms | 23% | 1.9; 0.9 |
| | 6,600 | 5,290 | 28% | 5.54 s; unacked | 789 ms | 23% | 1.9; 0.8 |
| 0.3.1 | 1,400, a new pool | 1,410 | 88.3% | 1.58; 2.48 s | | | 3.8; 1.0 |
| | 1,800 | 1,810 | 99.2% | 1.24; 2.00 s | | | 3.4; 0.7 |
| | **2,200** | 2,190 | **99.2%** | 1.33; 2.00 s | | | 3.2; 0.6 |
| | 2,600 | 2,600 | 93.6% | 1.54; 2.48 s | | | 2.6; 0.7 |

The best rows differ by a factor of 2.2, but the new pool missed 99% at both lower rates, and neither release was tried between its rows. It held 45% of its limit, against 41% in 1433. **The targets
of 15,000 steps/s, 0.8 idle cores and a median of 0.6 s are missed.**

- **The wait for updates still costs 1.6 to 2.6 cores.** At 5,800 steps/s, hosts stole 2 to 4.7 cores from six servers, and those were last in 22 of 25 rounds. The last gradient followed the median
  member's by 170 ms, and the last update came 200 ms after that. The commit took another 170 ms, since it now waits for the optimizer states.
- **A light round is as long as a full one,** presumably because the coordinator closes it only when its slowest member has caught up.

Untried: closing a light round once most members have caught up; the early truncation on such hosts; a stale third; and sending the optimizer states to fewer members (1640).

**Left.** After a partition heals, the simulation needs up to 4.6 s instead of 1.5 s until the next commit. `rounds/` grew instead of shrinking.
