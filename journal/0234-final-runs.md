# Runs with truncated rounds, demotion and the int8 front

**Problem.** [0185](0185-runs-on-24-servers.md) missed 11,000 steps/s for 3 minutes, and 8,000 from device processes. These runs follow the work on
slow members (0200, 0201), stalls (0205 to 0207) and devices (0210 to 0212). There was budget for one run of each, so none was repeated, alternated
with the release or discarded, and **no change's gain is isolated**. The hosts may also have been quieter than in 0185.
[Performance](../docs/performance.md#pools) has the results.

## Rehearsals

| Commit | Set-up | Result | Consequence |
|---|---|---|---|
| 55743cb | 3 servers of 2 cores, 550 device processes, 200 steps/s | 6% on time, on an overloaded pool. A device's first steps took 50 ms, a third in the kernel. | First-touch page faults are slow in these virtual machines. Devices and servers now warm up. |
| 9c1c9b1 | 3 servers, 620 processes on one machine, 300 steps/s, 150 s | 91%. All devices quantized their fronts again at step 64, which saturated their machine for 15 s. | That step now depends on the seed. |
| 50f5bda | 8 servers, 8,000 processes on 11 machines, 3,000 steps/s | 99.96% | |
| 50f5bda | 8 servers, 3,700 steps/s, precomputed | 99.93%, then 99.77% with three busy loops at niceness -15 on one server | Its token budget fell to 60% of the others'. It was not demoted. |

## One pool of 24 servers at b99fee0, in this order

| Run | Device machines | Notes |
|---|---|---|
| 8,000 steps/s, a new pool | 32 | 61.4M tokens in 471 rounds. Two machines had 0.5 idle cores against a median of 3, and 85% and 87% on time; each of the others had over 99.6%. One server lost its tiles for 39 s, the only demotion of all runs. |
| Second shift, two kills, a silent machine, a silent zone | 19, without those two | At 6,000 steps/s, during the overlap, one machine had 0.1 idle cores and 57% in its worst 10 s. No step of the later events was skipped. |
| 11,050 steps/s | 9, without that one | No eviction or demotion, and no refusal after the warm-up. The worst 10 s had 99.5%. |
| 4,000 devices in phase, precomputed | 9 | One load worker was not ready at the start of the warm-up. |
| A machine destroyed | 9 | Too few: 333 steps/s saturated three of them before the fault, and they had 66%, 69% and 89% on time. |

Devices took 13.5 to 16.3 ms of CPU a step, and 18 to 33 MB. No device got a rejection.

## Open

- **The second shift's figure includes a saturated device machine.** It needs about 26 machines, at 250 steps/s each.
- **A silent zone has little margin:** p99 2.9 s against 3.
- **1.7 cores still idle** at 11,050 steps/s. Exchange, commit and plan form a serial chain; a quorum commit is untried. The highest rate was not searched.
- Demotions reset with each epoch ([0230](0230-review-of-slow-members-and-history.md)). Shedding devices and eviction ran only in simulation.
