# Starting 96 servers on one machine

**Problem.** 96 servers should all serve within 90 s, in at most 5 epochs, and idle at no more than 1.5 times the cost of 24. The start had failed, so the second was unmeasured ([1660](1660-relayed-heartbeats.md)).

**Method.** `benchmarks/pool/member_scaling.py` with the tiny job, on 32 cores that other work kept at a load average of 25 to 40 or more. Each row is one run.

| Servers; variant | Result |
|---|---|
| 96; etcd on the same cores | Not all served after 170 s; 38 epochs |
| 96; the two changes below, and etcd on its own cores | Not all served after 110 s; over 15 epochs |
| 96; the same, stopped after 72 s for a profile | The servers got 11 cores together |
| 48 on 4 cores; without, with the first, and with both changes | 13, 16 and 20 epochs, until each run was stopped |
| **96; the first change, and clocks that run 3 times slower** | **All served after 50 s of real time, in 1 epoch.** The servers and front ends had used 587 CPU seconds. |

**The target is missed with default timeouts on this machine.** A server needs 6 CPU seconds to start, so 96 need 6.5 cores for 90 s. Then they idle on 6.4, and a relay needs a quarter of a core by itself.
Connecting and waiting to join take more than that. With 11 cores the pool never caught up: a request to etcd missed the contact timeout of 3 s, and such a server is evicted. The profile was flat,
with 20% in received heartbeats and digests, and 17% in sending heartbeats.

| Change | Verdict |
|---|---|
| Handshake threads start without `Thread.start`, which waits until the scheduler has run them | **Kept.** On saturated cores, that wait was 8 of the event loop's 51% of the samples. It did not save the pool. |
| In a pool of over 32, a server whose own heartbeats are late extends its peer timeout (`experiments/scaling_limits/extended_timeout.patch`) | Rejected: no run improved. |

**Wrong guess.** Evictions for "failed or unreachable" were taken for expired heartbeats. The one that was traced followed a lost contact with etcd, on which a longer peer timeout has no effect.

## Idle cost

Both ran with `--slowdown 3`. The figures are per second of the servers' clocks. etcd's own timers are not slowed, which overstates its cost, most for the smaller pool.

| Servers; cores | A server's CPU: mean; relay | Loopback bytes a server | etcd's CPU and bytes for each server |
|---|---|---|---|
| 24; 4 | 5.6%; 10.2% | 19.8 kB/s | 1.7%; 4.2 kB/s |
| 96; 32 | 6.6%; 24.0% | 19.1 kB/s | 0.9%; 3.2 kB/s |
| Ratio | **1.18**; 2.3 | **0.97** | **0.51; 0.77** |

A mean server meets the target. The two relays do not.
