# Optimizing each kernel once

**Problem.** A machine's first start compiled the kernels for 90 s or more, and each test of an instruction level does so again.

**Cause.** Numba's `numba:compile` and `numba:llvm_lock` events gave 103 s of CPU time for 279 functions, of which LLVM took 80 s. The entry point `run_tasks` took 69 s with its callees. The four functions
from it down to `_run_instruction` took 6 to 9 s each by themselves, although three of them are short loops. Numba links all callees into each function's module, optimizes the module twice,
and generates its machine code. Only the entry point's copy ever runs.

Each row is one run on one core of a machine with a load average of 30 to 45.

| Option | CPU seconds | In LLVM | Verdict |
|---|---|---|---|
| Numba's default | 103 | 80 | |
| No machine code for callees | 83 | 58 | |
| **Also no module passes for callees** | **55** | 30 | Chosen |
| That, with Python's garbage collector off | 44 | 25 | Rejected. LLVM's time fell too, so most of the gain was the machine's load. The rest, about 3 s, costs 150 MB. |
| Entry points in parallel processes | At least 69 before, and 32 now | | Not built. `run_tasks` is one module, so that is the limit. Only 10 s of other entry points come after it, and each process needs its own Numba and LLVM. |

**Wrong guess:** that parallel processes were the remedy. They could have saved a third at most, and no CPU time.

Whole runs of `splittune compile-kernels`, old and new at the same time on two cores, took 126, 113 and 120 s before, and **61, 60 and 58 s** now. The load average was 40 to 57.
Peak memory fell from 615 to 519 MB.

**Speed of the result.** One optimization instead of several could give slower code. Alternating runs of `benchmarks.engine.rate` suggested up to 9%, but their own spread was 40%.
So two live engines, one of each build, took turns on one core for 30 rounds of each size, measured in CPU time. The table has the quartiles of the new build's time over the old one's.

| Steps in a round of the reference model | Passes and gradients | Optimizer |
|---|---|---|
| 40 | 0.96, **1.00**, 1.02 | 0.96, **1.00**, 1.03 |
| 5 | 0.98, **1.03**, 1.04 | 0.96, **0.99**, 1.01 |

On the previous kernels, the medians were 0.99, 1.00, 1.01 and 1.01. Both builds had the same digest after two rounds, since no kernel reassociates. Speed was compared only on an AMD CPU with AVX-512 VNNI.

**Cost.** `kernels/codegen/linking.py` overrides private methods of Numba's code library, so a new Numba needs a check. `pyproject.toml` already bounds its version.
