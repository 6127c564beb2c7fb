# Pools of 56 and 24 servers

**Method.** Commit 459864a9 with default settings, `benchmarks/pool/machine.sh`, lossy links and precomputed activations. The hosts were Zen 5. The first 24 servers had 119 TOP/s in int8 together,
so their limit is 20,900 steps/s. The load machines had 4 cores each, and were those with the least steal in a probe. Each question was written before its run.

## 56 servers

**Question.** Do 56 servers form a pool, and hold 90% of the rate for each server that 24 have, with 100,000 active of 500,000 enrolled devices and through a power loss?
Should the exchange's groups start below 64 members (1641)? One machine has neither the cores nor the links for that.

All served after 33 s. The exchange took turns of 20 s with and without groups, in one run of 40 s at each rate, on a new pool. The power loss was not run, since the rate had already failed.

| Offered | Acked | Within 2 s | Period without; with groups | Computing; idle cores |
|---|---|---|---|---|
| 18,000 | 18,000 | 78%; 96% in the last turn, without groups | 755; 874 ms | 3.5; 1.9 |
| 26,000 | 22,200 | 18% | 932; 961 ms | 4.2; 1.3 |

**The target of 33,000 steps/s is missed.** A server acks at most 400 steps/s, against 470 in a pool of 24, and has under 320 on time, against 375. Groups gained nothing, so they still start above 64 members.

The limit is the latency of messages. The event loop takes 0.52 cores instead of 0.36, and is 37 to 49 ms late once in a median second. From the truncation to the plan, 230 to 280 ms pass instead of 170,
and from the last update to the acks 310 instead of 190. Every member still handles every member's scores and every step's record.

## 24 servers against release 0.3.1

**Question, written when the hosts turned out to be Zen 5.** What do 34 of these servers hold of the whole fleet's 20,000 steps/s, and what do 24 hold, against release 0.3.1 and without deferral?

34 were not run, since 56 had missed that rate. The rows are in their order, each group on a new pool. `verify` passed P1, P2, P4 and P5 on one shard of the first long run.

| Release | Offered | Duration | Within 2 s | Median; p99 | Idle cores |
|---|---|---|---|---|---|
| New | 6,000; 10,000; 11,000; 12,000 | 20 s each | 99.9; 98.6; 91.8; 49% | 1.02; 1.35; 1.58; 2.04 s at the median | 2.9; 1.1; 0.7; 0.8 |
| 0.3.1 | 3,800; 4,400; 5,000 | 20 s each | 99.7; 98.5; 85.7% | 1.22; 1.33; 1.65 s at the median | |
| New | 9,500 | 180 s | 98.35% | 1.27; 2.13 s | 1.3 |
| 0.3.1 | 4,200 | 180 s | 96.6% | 1.30; 2.43 s | |
| **New** | **9,000** | 60 s | 99.93% | 1.11; 1.68 s | 1.7 |
| **0.3.1** | **3,800** | 60 s | 99.85% | 0.90; 1.65 s | |
| **New** | **9,000** | 60 s | 99.97% | 1.02; 1.58 s | 1.8 |
| **0.3.1** | **3,800** | 60 s | 99.96% | 0.90; 1.51 s | |

So the new pool holds 2.3 to 2.4 times the rate at an equal or better share on time. **15,000 steps/s is missed, and no run of 3 minutes reached 99%.** At most 11,400 steps/s were acked, with 0.5 idle cores.

At 11,000 steps/s, 4.9 of a server's 8 cores compute, at 10.7 ms a step. The machines' tunnels and the kernel take 1.05, the front end and the event loop 0.7, and the hosts steal 0.5. So 15,000 would need
6.7 computing cores, or a step of 8 ms, with products that already run at their loops' rate (1881).

**Deferral gains less on these hosts than on Zen 4.** At 9,000 steps/s, turns without it had the same period and latency, and the same speed within 3%. Its effect on the highest rate was not measured here.
The rate on time is also that of 1433 before streaming, which had one run of 20 s at 99.3%, on hosts with 124 TOP/s.

## The threads' scheduling

**Question.** With no idle core, the event loop is up to 90 ms late. Does a scheduling policy under which it preempts the compute threads at once shorten the round? And does that policy survive another busy program on the same machine?

| Compute threads; ms from a member's step count to its acks | 9,000 steps/s | 10,000 | 14,000 offered | 9,500 | 9,500, a busy program on 6 servers |
|---|---|---|---|---|---|
| **Niceness 10** | 550 | 520 | 693 | 602 | 610 |
| `SCHED_IDLE` | 553 | | | | |
| Pinned; and with niceness 19 | | 566; 535 | 611; 684 | | |
| Slices of 0.2 ms for the other threads; and pinned | 544 | | | 570 when pinned | 590 when pinned |
| `SCHED_IDLE` and pinned | 442 | 475 | 515 | 457 | 681 |

Only both together gain: 45 to 180 ms of latency, and no throughput. Unpinned threads of that class pile up on some cores. But a busy program then starves one thread, and the gradients' tail doubles to 333 ms.
The server's own held-out scoring would be such a program, so the default stays, and the policy is a variant of `round_variants.py`. Unpinning a thread that starves is untried.

## Failures and device processes

**Questions, written before their runs.** At two thirds of 9,000 steps/s, what share is on time in the worst 10 s when one of 24 servers loses power, rejoins, pauses, stops or gets a slow disk, when etcd's leader dies, and when a zone is cut off?
And do 60,000 device processes with real forward passes train on such a pool at once, and pass `verify`? One machine has the memory for a twentieth of them.

These ran commit 4e94e7e4 on the same 24 servers, once each, and without release 0.3.1 beside it. The run of the last column had no question of its own.

| Event, at 6,000 steps/s; within 2 s in the worst 10 s | As committed | With `_SHORT_ROUND_FRACTIONS = ()` |
|---|---|---|
| Power loss | 22% | 92.7% |
| A server rejoins; another one | 69%; 51% | 99.2%; 98.1% |
| A pause of 4 s | 31% | 77% |
| A planned stop | 74% | 99.8% |
| A disk of 20 operations a second | 88% | Not run |
| etcd's leader pauses for 5 s | 99.8% | Not run |
| A zone is cut off for 25 s, at 4,500 steps/s; it returns | 21%; about 50% | Not run |

**Every target but that of etcd's leader is missed.** `verify` passed P1, P2, P4 and P5 on one shard of both runs of the committed code.

**The cause is the short rounds after an abort** (0372, 0911). A round of 24 members takes about 0.5 s however few steps it has, so they ack about 2,000 to 5,000 steps/s while the queue grows to 18,000. They also count as
saturated, so the capacity estimate falls from 12,000 to 4,000 steps/s, and the pool refuses steps for up to 25 s. Each epoch also forgets its demotions.

Removing the short rounds fails 16 admission tests, so they are still there. Untried: keeping them only where rounds do not stream, and taking no capacity sample from one.

**60,000 device processes** on 90 machines of 8 cores offered 8,000 steps/s for 90 s, without a failure. All steps were acked, 99.68% within 2 s, with a median of 1.09 s and a p99 of 1.83 s. No machine was saturated.
`verify` passed P3, P4 and P5 on three shards. Its lines for P1 and P2 were lost to a limit on the captured output.
