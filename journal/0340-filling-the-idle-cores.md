# Filling the idle cores

**Problem.** At its highest rate, a server of 24 left 1.2 to 1.4 of its 8 cores idle (0244).

**Method.** Hosts differ more than the options do. So each run switched all its servers between the options every 6 s, and dropped the first second
after a switch. Each table is one run on virtual machines of 8 Zen 5 cores, with precomputed activations.

## The timeline of a saturated round

On 24 servers, the first block's updates arrived 255 ms after the plan. Reducing one tile took 30 ms of that. A member took its next steps only near its last
gradient, and their verdicts and the engine's set-up then took 70 ms, in which even stale steps could not start.

| Measured stale share, before the change | Steps/s | Waiting, ms a round |
|---|---|---|
| 17% | 14,090 | 64 |
| 26% | 14,950 | 41 |
| 36% | 15,330 | 30 |

**Decision.** A member with 90% of a full round takes its steps as soon as the parent has a plan. The engine's signal for its last gradients is gone.
Stale steps start at 60% of a round instead of 100%, because few members had a full backlog just below the limit. With a stale share of 22 to 25%,
another 24 servers then served 15,400 steps/s and waited 34 ms. Those were other hosts, so the gain of the early take alone is not established.

The earlier take starts the coordinator's clock sooner, so its deadline grew from 0.6 to 0.7 of `target_round_seconds`, and a member takes 1.35 budgets instead of 1.2.
With 0.72, one simulated test of a slow member counted 4 truncations and omissions where it expects 5, although its period held. Raising the
token budget itself to 0.8 failed the latency tests of overload.

## Thread scheduling: nothing gained

About 0.9 cores stayed idle while compute threads waited in run queues. We guessed that better placement would gain a tenth. It did not.

| 24 servers, saturated | Steps/s | Waiting, ms | Period, s |
|---|---|---|---|
| Niceness 10 (kept) | 15,400 | 34 | 0.605 |
| `SCHED_IDLE` | 15,870 | 12 | 0.538 |
| `SCHED_IDLE`, and a pause of 100 µs between tasks | 15,810 | | |
| Niceness 10, and that pause | 16,080 | | 0.586 |
| `SCHED_IDLE`, 7 threads | 15,280 | | |
| Niceness 3 | 12,710 | | |

On 8 slow servers in a heavy overload, the order was reversed: niceness 19 served 4,230 steps/s, `SCHED_IDLE` 4,100, that class with 10 threads 3,780, and with pinned threads 3,440.

| 8 servers at 6,400 steps/s, not saturated | Tokens/ms while computing | Compute threads, cores | Idle cores | Period, s |
|---|---|---|---|---|
| Niceness 10 (kept) | 30.7 | 5.27 | 1.15 | 0.454 |
| Niceness 19 | 30.4 | 5.12 | 1.35 | 0.473 |
| And a pause only if another compute thread has the same core | 30.3 | 5.36 | 1.01 | 0.480 |
| Or a return to the thread's own core before each task | 30.3 | 5.42 | 0.95 | 0.482 |
| Or pinning, until any thread finds no task | 30.3 | 5.43 | 0.92 | 0.465 |
| `SCHED_IDLE`, with the return to the own core | 29.2 | 5.35 | 1.03 | 0.456 |

Placement turns idle time into CPU time, but computes no faster. The likely cause is that virtual cores share physical ones, so an idle one speeds up another.
We could not confirm that, since the guests' kernel refuses access to its scheduler's settings. Gains of 3 to 4% in one run of three do not justify
a class that starves beside any other program, so the code keeps niceness 10.
