# The cost of a large emulated fleet

**Problem.** A run with 60,000 device processes needs about 80 machines, including their start-up and `verify`.

One shard of that schedule with 250 processes, on a busy Zen 5 machine:

| Part | Cost | Decision |
|---|---|---|
| Start-up | 1.4 s of planning, and 58 ms of CPU time for each process | Unchanged: that is about 7 s for 750 processes on 8 cores. |
| A step | 12 to 14 ms: 49% in ONNX Runtime, 19% in the interpreter and 14% in the kernel | Unchanged. 750 processes need 3.5 of 8 cores but 23 of 32 GB (0212), so less CPU time would save no machine. |
| `verify` | It replayed only a sample of the fronts within its 15 s | See below. |

Fronts replayed in 4 s on 8 cores, in two alternating runs:

| Variant | Before | After |
|---|---|---|
| Stream the base weights, skip the base digest, and limit BLAS to one thread (rejected) | 47; 51 | 41; 43 |
| Processes instead of threads, above 1 GiB of fronts (**chosen**) | 51; 44 | All 248, twice |

**Wrong guess.** Page faults and idle BLAS threads led the profile, but eight threads were no faster than one, probably because of the GIL.

## The load generator

A process with 1,000 devices stalled for up to 0.7 s when a third of them reconnected at once (0244), while most cores of its machine were idle. A shard now starts
one process for every 250 devices, up to its number of cores. That was not measured alone.

## A second shift

No change was needed. In the model of 24 servers, 8,000 more devices, half of them in phase, had every step on time from 10 s after the first, with a p99 of 1.27 s.
One real server with a 24th of that load behind a lossy link also had 100%, with a p99 of 1.38 s.
