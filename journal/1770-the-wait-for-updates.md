# The wait for updates

**Problem.** With streaming rounds, 24 servers still left 1.6 to 2.6 of their 8 cores idle while they waited for the updates (1560).

**Method.** `benchmarks/pool/machine.sh` on 24 servers of 8 Zen 4 vCPUs, with 60 to 62 TOP/s in int8 in all, lossy links, and 60,000 devices with precomputed activations. Hosts differ more
than the variants do, so the servers switch between variants during a run (`experiments/scheduling/round_variants.py`). A variant inherits the backlog of the one before, so **only large differences count.**
Each question was written before its run.

| Option | Gain by itself | Verdict |
|---|---|---|
| **Minus passes after the gradients** (1771) | The most that is acked rises from about 4,700 or 5,300 to 6,650 steps/s, between different clusters | Chosen |
| **A take of 1.7 full rounds instead of 1.35** | Not measured alone. A round without idle time computes for longer than the old limit. | Chosen with it |
| Up to half of a round stale | 4 to 15% more steps, and a lower p99 | It costs 0.4 to 0.5 points of accuracy in a proxy, all of the margin. |
| A stale share of 0.3 | None that showed | It costs 0.1 points. |
| Gradients of 4 levels | 7% of the bytes; no gain that showed | It costs 0.05 to 0.15 points. |
| Slow members truncate earlier | 20 ms of the tail; at most 90 in a replay | `member_leads.patch` |
| Demoting by each member's marginal delay | In a replay, 20 to 90 ms of the tail for 1 to 10% of the capacity | Not built |
| Shares by the slower rounds, and an earlier overflow | None | `low_speed_shares.patch` |
| Closing a round without its slowest 30%; updates before gradients; a shorter deadline | None, or a loss | Variants |
| A core for each compute thread | 2 to 10% more tokens a thread second, but no shorter period | A variant |

## The first cluster

**Question.** Which tile is where during the wait, and how much of it does each candidate remove: a larger stale share, stale steps at light load, gradients of
4 levels, earlier updates, and closing a round without its slowest members? One machine has neither the links nor the spread between hosts that cause the wait, and the tail
grows with the number of members, so the cluster has the main job's 24 servers.

Four hosts stole 2 to 3.6 of their servers' cores. The pool acked 4,700 steps/s at both 4,800 and 6,800 offered, with 1.8 idle cores, and with every variant 4,300 to 5,250.

| The first block, ms after the median member's last gradient | Median member | Last |
|---|---|---|
| Its gradients are sent | -51 | 162 |
| Its owners have them all | 171 | 209 |
| They are reduced | 203 | 258 |
| Its updates are staged; those of the last block | 278; 333 | 329; 384 |

**So half of the wait is one late member,** and then all tiles are complete at once, whatever their priority. The five latest members were 218, 127, 91, 68 and 53 ms behind the median.

**Second question, on the same machines.** Does an earlier truncation on the slow members remove that, does pinning the compute threads help, and what does a larger stale share gain once the take's limit allows it?

| At 4,200 steps/s; two runs of about 10 rounds each | Period, ms | On the server: p99 | Tail, ms |
|---|---|---|---|
| As before | 633; 611 | 2.28; 1.80 s | 162; 182 |
| With leads | 766; 627 | 2.81; 1.74 s | 164; 167 |
| That, pinned | 692; 737 | 2.49; 2.37 s | 186; 161 |
| With leads, and up to half stale | 678; 653 | 1.79; 1.62 s | 198; 137 |

## The second cluster

**Question.** With a longer memory of the lead, which now also limits a slow member's intake, what rate is on time with a stale quarter, and with
a stale half? That bounds the gain of any design that fills the wait.

**It failed by a mistake.** A member added its own lead to its delay, but compared that with a median that the others' leads had lowered. So every member's lead grew to 0.1 s, the capacity estimates fell
to 4,500 steps/s, and the pool refused steps with 2.4 idle cores. Under that limit a stale half acked 4,870 steps/s, against 4,220.

**Wrong guess: that the late member is predictable.** In a replay of 300 rounds, the best rule for leads cut the mean tail from 218 to 126 ms. Demoting up to six members cut it from 191 to 150 ms in the two later runs. The rest
moves from host to host, so the wait has to be filled instead of avoided.

## The third cluster

**Question.** A stale half costs too much accuracy, so the minus passes now fill the wait. Which rate is on time on 24 servers with and without that, and
how does the round's timeline change when no core is idle during the exchange?

| Offered; one run of 24 s each | Within 2 s | Median; p99 | Period | Computing; idle cores | CPU time a step |
|---|---|---|---|---|---|
| 3,000, a new pool | 96.1% | 1.45; 2.23 s | 713 ms | 2.7; 2.8 | 21.5 ms |
| 4,800 | 98.3% | 1.27; 2.13 s | 666 ms | 4.2; 1.6 | 20.9 ms |
| 5,400 | 96.0% | 1.45; 2.33 s | 743 ms | 4.6; 1.2 | 20.4 ms |
| 6,000 | 95.2% | 1.48; 2.33 s | 730 ms | 5.0; 0.8 | 19.8 ms |

Every offered step but one was acked. Two load machines were saturated, and had 82 to 95% on time. The run without deferral was not made on these machines.
A second run started cold at 6,000 steps/s, needed 80 s to work off the backlog of its start, and had one load machine with 65% steal, so its variants cannot be compared. In it, deferring half of the minus passes had the longest period.

## The fourth cluster

**Question.** With deferred minus passes, most late steps are in the backlog of a few servers whose speed varies. Do shares that follow each server's slower rounds,
and an earlier overflow, put them on time? The model of 1680 has no such hosts.

The load machines were the 22 of 26 with the least steal in a probe. The variants took turns of 20 s.

| Offered | Duration | Acked | Within 2 s: in all; as before; with both changes | Median; p99 | Idle cores |
|---|---|---|---|---|---|
| 5,400 | 160 s | 5,400 | 99.81%; 99.81%; 99.80% | 1.14; 1.79 s | 1.7 |
| 6,100 | 80 s | 6,100 | 95.6%; 97.9%; 94.1% | 1.45; 2.33 s | 1.2 |
| 6,700 | 80 s | 6,650 | 83.2%; 85.1%; 80.2% | 1.65; 9.9 s | 0.9 |

**They do not.** They also moved devices in pools that need no move, which seven admission tests showed.
