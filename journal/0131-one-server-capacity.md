# The capacity of one server

**Problem.** On a busy machine, `bench --servers 1 --server-cores 8` sustained 289 steps/s although the engine alone does
about 750 (0130). Offering 815 gave 184, which looked like a collapse under overload.

**Cause.** Other processes had the server's cores. `bench` pins the server to the highest-numbered cores, and nothing
reported that they were shared. A log of each round, with the server's CPU time, on 8 shared VNNI cores:

| Offered steps/s | Acked | Cores that the server got, about | Steps per CPU second, about |
|---|---|---|---|
| 450 | 323 | 3.5 | 90 |
| 815 | 322 | 3.5 | 90 |
| 1,403 | 286 | 3.1 | 90 |

That is about 730 steps/s on 8 whole cores, which the same code then reached on free ones.

**Wrong guesses.**

- *Admission starves the rounds under overload.* On an otherwise idle AVX2 machine with a capacity of about 230 (a second
  benchmark ran on its other half), offering 450, 600 and 700 gave 213, 193 and 235. Rounds stayed full, and the
  differences were in their compute time.
- *The optimizer and the commit are not overlapped.* In those rounds, compute time was nearly the whole period.
- *The search's stages are too short, or start too high.* It ends within a few percent of the goodput under overload. One
  failed stage does bound the result for good, so a transient stall can cost a few percent. The search stays as it is,
  which also keeps it comparable with the release's.

**Decision.** No change to the server. Each stage reports `core_contention_fraction`, the cores' busy time minus the
servers' CPU time, and `bench` warns above 5%. In one disturbed run it read 46, 46, 57 and 76%, and goodput fell from 568 to 275.

**Result.** [0245](0245-one-server-and-the-demo.md) lists the runs. The AVX2 rows are from a CPU that lacks AVX-512 (family 25, model 1), so no
instruction level was forced. On the VNNI machine a wrapper replaced `assign_cores` in both versions, to select cores 0 to 7.
Stock and the GEMM limit are measured once, before the stages, so the ratios are noisier than the rates.

On an idle AVX2 host, `ee1b25b` sustained 252, 238 and 248 steps/s (72 to 87% of the GEMM limit), against the release's 109, 120 and 116.
The later runs of `ced637e` had a busy host. Only the first of them was undisturbed, and gave 242. In the second, goodput fell from 248 to 133
between stages, and the search never returned above a failed rate.

**Costs elsewhere.** One run each, all four at once on separate sets of 8 VNNI cores:

| Measure | Today | c286bea |
|---|---|---|
| `splittune demo` | 203 s | 221 s |
| `benchmarks.pool.light_load`, paced: bytes written; p99 | 1.7 GB; 1.11 s | 17.0 GB; 0.45 s |
| `benchmarks.pool.light_load`, closed loop | 78 steps/s | 58 steps/s |
