# Scaling to 24 servers

**Problem.** One server reached 65% of its GEMM limit, and the transport ran at the network's limit on six
machines (0045). The first run on 24 servers still acked only 2,000 to 3,000 steps/s, with refusals, in rounds of 1.07 s:
propose 84 ms, compute 425, reduce 370, persist 20, commit 151, apply 22. Half of every server's cores were idle.

All runs used 24 virtual machines of 8 AMD EPYC cores on shared hosts, with GEMM limits of 423 to 694 steps/s,
over a tunnelled network that took 0.6 to 1 core of each. The load had precomputed activations.

## Diagnosis

We recorded when each member sent and received each message of a round. Every barrier added 100 to 250 ms, and an
owner needed 30 to 185 ms from a tile's last gradient to its update, for about 4 ms of arithmetic. A profile showed
the GIL held 43% of the time on average, mostly outside the round logic. Each member had 92 connection threads, and
each message took several GIL handoffs, each of which wakes a halted virtual core.

## Changes

Round time in ms at 3,000 offered steps/s, in three alternating windows of 15 s on one pool, with int8 gradients
and int4 updates throughout:

| Variant | Window 1 | 2 | 3 | Own gain |
|---|---|---|---|---|
| One thread per connection (`experiments/exchange/connection_threads.patch`) | 806 | 739 | 884 | |
| Sockets and AES-GCM on the event loop | 432 | 454 | 447 | 45% |
| Also computing before the other proposals arrive (chosen) | 382 | 429 | 407 | 9% |

The third variant always ran later after a restart than the second, so some of its gain may be warm-up.

| Other change | Result |
|---|---|
| int8 gradients and CUBIC together, with connection threads | No gain: 1.16 s a round, in one run that included a connection storm. Bytes were not yet the limit. BBR stayed. |
| int4 updates (0026) | Halves the broadcast. Its effect on round time was not isolated. |

**Wrong guesses.** We blamed the network's bandwidth, then one server that lost a quarter of its time to its host.
Both were real, and neither was the cause. Entry 0045 chose threads because compute threads then wanted the GIL. Once
they no longer did (0011), the premise was gone, and six members have too few connections to show the cost.

## What limits the rate now

At 6,500 offered steps/s a round takes about 820 ms: compute 598, reduce 118, persist 14, commit 69, apply 21. A server
spends about 4.3 cores in kernels, 0.6 in the event loop and 0.8 in the network tunnel, and 2.2 idle. The idle time is
the 220 ms after compute: the last tiles' exchange, waiting for the slowest member, and the commit.

Not tried: starting the next round on the staged weights before the commit (about 100 ms a round, but it needs a
rollback), and giving slow servers fewer tiles. Rounds met the latency target at the required rate, so the second
durability design of entry 0002 was not built.

## Starting cold

A new pool admits few steps per round until it has measured its speed. When 8,000 devices started within 2.6 s,
acks were late for 11 s. When 16,000 started at 5,000 steps/s, the backlog outlasted a 32 s stage, although the
next stage met the target at 5,500. And 52,000 emulated devices that call `begin` at once, only to learn their
sequence, use up a cold pool's grants for more than a minute.
