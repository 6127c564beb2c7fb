# Replay as an exact matrix product

**Problem.** A replacement device must replay a month of steps, about 290,000, to the same bits. An update is one
float32 addition per weight, and float addition is not associative, so the additions seem to be needed one by one.
For Pythia-1.4b's front (100.7M weights) that streams 403 MB per step: 40 to 49 ms, or 3.2 to 4 hours.

**Options.** 512 steps on one 8192 x 2048 matrix, one thread of a busy AMD EPYC, three alternating runs
(`experiments/front/cache_blocked_replay.py`).

| Option | Time | Gain by itself |
|---|---|---|
| Step by step | 3.49 to 3.65 s | |
| Cache-blocked: every step on 256 KB, then the next 256 KB | 1.49 to 1.53 s | 2.4x; a month still takes 80 minutes |
| Coefficients rounded to multiples of 2^-24, one GEMM (chosen) | 0.27 s | 13x |

Two other ways to make the sum exact were rejected without being built. Integer offsets beside the base weights
double the front's memory. Defining the front as rounded once per block of steps needs the block's starting
weights as a second copy, and ties the protocol to a block size.

**Why it is exact.** Every multiple of 2^-24 up to 1 is a float32 value. If a weight is such a multiple and
`abs(weight) + sum(abs(coefficient)) <= 1`, no partial sum rounds, in any order, so the BLAS library, its threads and
FMA cannot matter. Float16 checkpoints are on that grid already. The few other weights are gathered and added one
by one, so the definition stays "one float32 addition per weight", and a simple client needs only the rounding. A
typical coefficient, 1e-4, is 1,678 quanta.

**Result** (`benchmarks/device/replay.py`, three runs). Pythia-1.4b: 2.9 to 3.1 s per 1,000 steps, or 14 to 15 minutes
for a month on one thread, with a peak of 714 MB. That is 67 GFLOP/s; NumPy's GEMM reached 91 to 94 on the same
cores. The reference model goes from 3.3-3.5 s to 0.23-0.40 s per 1,000 steps, so snapshots can be rare, and
emulated fleets need none.

**Wrong guess.** Cache blocking was expected to be enough. In NumPy it still moves each weight through the L2 cache
five times per step, and the device install has no compiler for a register-blocked kernel.
