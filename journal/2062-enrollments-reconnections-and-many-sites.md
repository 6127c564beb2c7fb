# Enrollments, reconnections and many sites on four cores

Every run had its servers, etcd and clients on 4 cores, with the tiny job, while other work kept the machine's load average at 25 to 55. Each figure is one run.

## 60,000 enrollments

**Problem.** They took 172 s instead of 120 ([1602](1602-enrollment-tokens.md)). The front end relayed each through a new Unix connection to the server's HTTP handlers, which was 43% of its samples.

**Change.** Enrollments and renewals are calls on the front end's link, with the same limits of 2,048 at once and 500 a second.

| `benchmarks/operations/enrollment.py`; 3 servers at 100 steps/s | Duration | CPU seconds: servers; front ends; clients | Steps within 2 s |
|---|---|---|---|
| 10,000 at 550 a second, before | 22 s | 25; 22; 22 | 69% |
| The same, after | 19 s | 20; 17; 22 | 88% |
| **60,000 at 520 a second** | **116 s** | 118; 111; 136 | **100%** |
| The same again, at a load average of up to 143 | **116 s** | 96; 97; 121 | **99.6%** |

The devices now arrive at a fixed rate (`--enrollment-rate`). Faster arrivals fill the 4 cores, as in the short runs, which also began with a cold pool. The servers' time includes the training.
In the first long run, the clients did not verify the server's certificate. That saved them no CPU time, and was removed.

## 8,000 reconnections

| `benchmarks/operations/reconnections.py`: servers; devices | CPU seconds: servers; front ends; clients | Connected devices within 2 s | Last answer |
|---|---|---|---|
| 6; 8,000, before the changes of [2060](2060-the-event-loop-at-scale.md) | 35; 20; 15 | 52% | 18 s |
| 6; 8,000, three runs | 36; 20; 15 | 49 to 51% | 16 to 21 s |
| 2; 2,667, which is the same for each server | 8; 6; 6 | **99.9%** | 7 s |

**The target is missed on 4 cores.** The front ends and the clients need 35 CPU seconds at once, and have priority over the compute threads. A server's front end needs 3.3 s of one core for its share.
The rows with 6 servers are worse than the 83% of [1703](1703-a-storm-of-reconnections.md) with the earlier code too; the reason was not traced.

**Not built.** Pacing the handshakes to fit 4 cores needs about 100 a second for each server. A real server has a core for its front end, and its 2,500 devices would then take 25 s to return.

## A million devices at 5,000 sites

| Change | Its own gain |
|---|---|
| Rehearsal updates the sites' shares with array operations. 150 random histories gave the same absent sites. | From 4.2 to 0.3 ms a round, timed alone. It had 17% of a server's samples. |
| The status is encoded 500 sites at a time | Divides a call of about 45 ms ([1702](1702-a-million-devices.md)) into ten |

| `benchmarks/operations/many_devices.py` | Longest stall, s: first steps; later ones; a replaced server | `status` | Dashboard |
|---|---|---|---|
| Before | 0.113; 0.113; 0.079 | 0.96 s | 0.81 s |
| After | 0.109; 0.077; 0.062 | 1.10 s | 1.14 s |

No server was evicted, and there were at most 6,200 series. The first steps saturate the 4 cores, at about 6,000 a second. **Their stall misses 0.1 s, and both clients are at the limit of 1 s.**
Neither change shortens a status, so those columns differ by the machine's load. With 40,000 devices at as many sites, `status` took 0.87 to 0.91 s: 0.3 s on the server, and the rest in its own imports, decoding and 10,000 table rows.
