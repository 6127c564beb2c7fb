# The final engine against 0.2.0

**Problem.** The goal was 1.35 times the tokens a core-second of d1fa1db, and 75% of the instruction limit.
**The engine reaches about 1.23 times. It is at 74 to 75% by the nominal operations, and at 57 to 58% by those that it executes.**

**Method.** `compute_steps` alone, on rounds of 350 steps (11,700 tokens) of held-out generated notes, with 4 threads on virtual Zen 5 cores of a saturated
machine. Each run alternates 8 times between two processes, and shows medians. The new engine has weights after 0.5M tokens, because its work depends on them
([0420](0420-sampling-the-tokens-of-the-backward-pass.md)). The limit is a loop of `vpdpbusd` on registers, on the same cores before each pair.

| Run | CPU µs a token: d1fa1db; new | Median ratio of the pairs | With base weights | Limit, TOP/s | Nominal share of the limit, by wall time: d1fa1db; new |
|---|---|---|---|---|---|
| 1 | 269; 219 | 1.24 | 1.12 | | |
| 2 | 263; 206 | 1.25 | 1.16 | | |
| 3 | 285; 250 | 1.19 | 1.07 | | |
| 4 | 262; 228 | 1.17 | | 2.69 | 63%; 75% |
| 5 | 259; 210 | 1.23 | | 2.78 | 60%; 74% |
| 6 | 281; 228 | 1.23 | | 2.59 | 60%; 74% |
| AVX2 on the same cores, one run | 877; 708 | 1.25 | | | |

The AVX2 run does not agree with the 0.98 of [0353](0353-the-engine-against-0.2.0.md) times the gain of sampling. That figure is from a CPU with only AVX2, so
this one should not be relied on for such a CPU.

| Operations of a token, by count | Millions | Share of the limit |
|---|---|---|
| Nominal: two forward passes and a full backward pass | 117 | 74 to 75% |
| Executed in dense products, after shared start tokens and both samplings | 91 | 57 to 58% |
| The same as time of the multipliers: Winograd's loop takes three quarters, and bfloat16 twice as much | 81 | 51 to 52% |

So the gain comes from fewer operations. The executed ones run at a slightly lower share of the limit than in d1fa1db, because the work outside
the products did not shrink with them ([0421](0421-the-last-bit-identical-changes.md)).
