# Emulating the fleet

**Problem.** Offer 3,077 steps/s from 8,000 real device processes, with skewed sites and devices, on machines of
8 cores and 32 GB, and report latency in a way that a slow pool cannot improve by slowing the load.

## Schedule

A device has one step in flight, so it cannot step faster than its acks arrive. Rates are log-normal (sigma 0.6
per device, 0.3 per site). `experiments/fleet/fleet_schedule.py` computes the share of steps that 8,000 devices would
skip against a pool that acks every step in 1.4 s, well within the target:

| Shortest interval | Skipped | Intervals: min, median, p99 |
|---|---|---|
| None | 6.7% | 0.4, 3.2, 13.3 s |
| 1 s | 4.7% | 1.0, 3.1, 13.0 s |
| 2 s, the latency target (chosen) | 0 | 2.0, 2.4, 9.8 s |

Without a limit, the schedule itself fails the 99% target. The excess above the limit goes to the other devices,
so the total stays exact. The cost is that, at a mean interval of 2.6 s, no device is far above the *mean*: 41%
are at the limit, 5 times as busy as the slowest percentile. The skew of sites is unaffected: the largest offers
32% of the load and the smallest 2.3%. `--min-interval-seconds` lowers the limit.

Poisson arrivals for each device were rejected by arithmetic: 42% of the gaps would be under 1.4 s.

## Processes

| Design | Private memory per device |
|---|---|
| One `splittune device` interpreter each | 83 MB |
| Forked from a parent that loaded the bundle, after `gc.freeze()` (chosen) | 41 MB |

Measured once with the reference model, after 10 to 14 steps. The effect of `gc.freeze()` alone was not measured.

Children end with their parent through a shell that blocks on a pipe and then kills its process group.
`PR_SET_PDEATHSIG` was rejected because it fires when the starting *thread* exits and is not inherited by forks.

In one run, 1 of 160 forked devices hung for 14 minutes in `getaddrinfo`, and its shard waited without a message.
The hang was not reproduced. The suspect is a resolver lock that ONNX Runtime's telemetry thread held at the fork
(journal/0036). The parent now has one thread, and refuses to fork with more. Every wait for a worker has a timeout,
and with `--start-time` the ready devices start without the others, so one hang costs one device's steps, not 400.

Counters are computed after the run, from the schedule and the event logs. Counting inside each device would
lose the misses of a device that crashed.

## An exact number of steps

Fixed quotas in proportion to notes make one large device run alone for most of a demo; equal quotas overfit small
devices. Devices therefore claim steps from a shared counter and stop at the job's pass limit, as real ones do.

## Wrong guesses

- The first generator wrote notes of about 27 tokens. Steps hold whole notes, so the mean step had 35.1 tokens, and
  48 at Cyrillic sites. Notes of about 16 tokens give 32.2, with a log-sigma of 0.58.
- The capacity search took goodput under overload as an upper bound. On a busy machine a cold server acked
  120 steps/s of 372 offered, and the search ended at 125 with a p99 of only 1.14 s. Now only a failed rate bounds it.
- Counting acks in a 20 s window reported 114.0 steps/s of 111.6 offered, because acks arrive a round at a time.
  The reported rate is now limited to the offered one.
- OpenMP's spinning looked harmless. With other load on the machine, evaluating 26,000 tokens had not finished after
  70 s; with `OMP_WAIT_POLICY=passive` it took 18 s. The stock comparison keeps the default policy.

## Sizing

Single runs on idle virtual machines with 8 AMD EPYC cores.

One of 20 shards of the reference fleet (400 processes) was ready in 12 s and offered 150 steps/s to one server,
all acked within 2 s. A device used 25.8 ms of CPU per step, against a target of 15 ms, and 45 MB of private memory.
That job's steps averaged 35 tokens. The shard's report was 4 KB for 75 s, and its verification took 17 s.

| `splittune demo`, without installation | `4fd40c1` | `7bdf8fb` |
|---|---|---|
| 8 cores, 10,000 steps, 32 devices | 271 s | 230 s |
| 2 cores, 2,500 steps | 473 s with 8 devices | 323 s with 16 devices |

Rounds have a fixed cost, so more devices shorten a run of a given number of steps. The second column also has
other changes and cached kernels; the gain from the device count alone was not measured. Three compute threads for
each server instead of two showed no gain: both 8-core runs acked 55.8 steps/s.
