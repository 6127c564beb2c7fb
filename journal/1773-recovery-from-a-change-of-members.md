# Recovery from a change of members

**Problem.** On 24 servers at two thirds of their rate, 22 to 74% of the steps were on time in the 10 s after a change of members. The short rounds after an abort acked fewer steps than arrived, and lowered the capacity estimate (1772).

| Option | Gain by itself | Verdict |
|---|---|---|
| No short rounds | 22 to 93% at a power loss, and 51 to 98% at a rejoin (1772) | A pool with a fast exchange then misses 99%, in the model of bugs/0911. |
| **Short rounds only if an empty round takes under 42% of a full one's time** | The same on 24 servers, where it takes about 60% | Chosen. It replaces the exception for rounds that memory limits. |
| **No capacity sample from a short round** | Not measured alone | Chosen |
| **A client leaves a machine that acknowledges no part of a request** | 0.34 s instead of 0.96 for each device of a silent server | Chosen. It asks the kernel whether a retransmission went unanswered, so a slow link does not count. |
| `TCP_USER_TIMEOUT` for that | The same | Not built. It would also end an upload whose last segment is lost twice. |
| The same check between servers | About 0.45 s of the 0.8 s in which a loss goes unnoticed | Not built. A host that pauses its machine for 0.3 s would evict it. |
| Keeping the demotions in the next epoch | Two or three late rounds, if a host is slow | Not built |

## The first cluster

**Questions, each written before its run.** With these changes, what share is on time through each failure, and where does the rest go? Do long time slices for the compute threads give the gain of `SCHED_IDLE` without its starvation?
At three times the capacity for 60 s, what share of the accepted steps is acked within 2 s, and are the others refused at `begin`? All depend on the exchange of 24 members over real links, which one machine cannot run at these rates.

The hosts were Zen 3 without VNNI, with about 41 TOP/s together, on which a step takes 33 ms. They acked 97.7% of 3,300 steps/s within 2 s. Each figure is one run.

| Event, at 2,000 steps/s | Within 2 s, in the worst 10 s |
|---|---|
| Power loss | 84.5% |
| Rejoin | 99.6% |
| A pause of 4 s, and the return | 97.8% |
| A planned stop | 100% |
| A disk of 20 operations a second | 100% |
| Three of a server's eight cores | 96.8%, which includes another host's slowdown |
| A zone is cut off, which leaves 15 servers near their capacity; it returns | 58%, and about 89% after 8 s; 84% |

No step was refused as an overload. **A power loss cannot reach 99% in this design.** Once a plan names a member, its round needs that member's gradients. The loss is noticed after 0.8 s, and the repeated exchange
takes 0.5 to 0.8 s, so the steps of 1.5 s are late. A member that falls silent before the plan is only left out, as in the pause.

**Overload.** Of 12,000 offered steps/s, 3,970 were acked, with 0.7 idle cores. 90.7% of them were acked within 2 s of their upload, against a target of 99%. An acked step took 51.9 kB of uploads, so the excess was refused at `begin`.

**Scheduling.** From a member's step count to its acks, the default took 682 ms, slices of 100 ms 691, those with pinning 671, and `SCHED_IDLE` with pinning 659. So the default stays.
