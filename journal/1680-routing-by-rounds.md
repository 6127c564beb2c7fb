# Routing by each round's excess

**Problem.** The pool's target needs every server at about 95% of its own capacity, although speeds differ by a factor of 2 and drift (1433). A server redirected with a
probability that followed its decayed demand. A redirect on an ack takes effect one step later, about 3 s, and the demand lagged by another 2 s. A server that lost CPU time could
only wait for that: its devices already held their grants. Each redirect and each refused `begin` also scanned all peers.

**Design.**

- **The excess is counted by round.** A server compares its tokens in a committed round with its share of the round's tokens, and redirects the difference on that round's acks.
  Those devices form one cohort, so the excess moves exactly once. All members see the same round, so a burst on all servers moves nothing, whatever the age of the reports.
- **A dead band** of 16 steps plus three standard deviations keeps noise from moving devices. It shrinks to 16 steps while the server's queue exceeds its peers', or a peer is 12%
  below its share. Otherwise 23 dead bands would add up to half of a new server.
- **Shares follow the speed,** not the capacity, which is lower once a server has saturated rounds and would make that server shed too much.
- **Overflow.** A server whose queue exceeds its peers' by 0.28 s refuses an upload once as `unavailable`. Devices of every release then send the same upload to another server at once.
  That also works behind a load balancer.
- **The ramp has no state.** A share exceeds the server's recent work by at most half of its full share. That covers a join, a return and a recovery.
- A redirect is one bisection. Reading the reports takes O(N), ten times a second.

## Results

`python -m experiments.scheduling.streaming_loads . 11 12 13`: 24 modelled servers of 440 to 880 steps/s with streaming rounds. In the first three rows, each host also takes 15 to 45% of its
server's speed for 6% of the time. We had not tuned on these seeds. Each cell is their range, before this change and 1681, then after both.

| Load over the capacity | Within 2 s | Steps that move | Of all steps, uploads that overflow |
|---|---|---|---|
| 0.92, the first 10 s | 99.6 to 100%; 99.7 to 100% | 3.0 to 3.7%; 4.3 to 6.6% | 1.2 to 3.0% |
| 0.92 | 95.6 to 97.6%; **99.9 to 100%** | 1.9 to 2.9%; 3.6 to 5.6% | 2.0 to 3.9% |
| 0.95 | 87.5 to 96.2%; 92.4 to 99.7% | 2.3 to 4.2%; 4.9 to 5.8% | 3.0 to 4.1% |
| Two thirds, the 10 s after the fastest server drops to a third | 98.1 to 98.4%; **99.7 to 99.8%** | 1.9 to 2.0%; 1.6 to 2.1% | 0.8 to 0.9% |

So the gain comes mostly from the overflow, and near the capacity it costs more moves, not fewer. The model does not reproduce the late start of the real pool in 1433.

**Real servers,** one run each, as in 1681: one of four was stopped for 40 ms of every 60. At 330 steps/s, about 55% of the capacity, the worst 10 s had 99.5% within 2 s, and 83 uploads
overflowed. At 550 steps/s, which was above the remaining capacity, an earlier version had 32%.

## What failed

Most of these runs had 12 modelled servers and three or four seeds, in an earlier form of the model.

| Attempt | Result |
|---|---|
| A ramp over the rounds since a member joined | Not run. In a pool that forms while idle, the members have different round counts when the load starts. |
| Overflow by the queue's length | It varies by a round's arrivals, so reports of different ages diverted 1 to 2% of the uploads in a pool of three. Steps that a round has taken and will return are not in it. A leaky bucket of the uploads, reset at each round, replaced it. |
| The median speed of 5 rounds | 98.9% on time in the 10 s after a slowdown to a third, against 99.7% with 3 rounds. |
| That median weighted by time | One paused light round cut the speed elevenfold. |
| A standing queue lowers the share so that it drains in 2.8 s | In a pool of three, up to 1.1% of the steps moved, against 0.7% with 8.4 s. |
| A dead band of one deviation with half the queue's weight; twice the queue's weight | 98.7 and 98.3% on time at 92% load, against 99.4%, with a fifth more moves. |
| Routing on acks among overloaded servers | It sent devices with grants to a server whose rate had only dipped, and filled its queue. |
| Counting an unreachable peer in the shares during each probe | The others exchanged 63 devices in 30 s. A probe now moves one device. |

**Cost.** An overflowing upload is sent twice, and appears as a refusal in the statistics. With 1681, admission grew by about 100 lines.
