# The quality table with sampled rows

**Problem.** Since 0391, the attention input's differences have 8 bits, and the backward pass samples a server's tokens after its first 2,048 of a round (0420).
The case `large-rounds` had no result since 0262.

**A fault of the benchmark.** `large-rounds` used the midpoint pass, which disables the sampling, so it would have passed without testing it. It now runs both passes.
Each of its 24 members computes about 12,700 tokens in one call, as a server does, so 84% of the tokens are candidates for sampling.

**Method.** `benchmarks.training_quality` from a copy of commit e13f2d9, with seed 0, on a loaded machine with AMD Zen 5 cores. Cells are accuracy (loss), and the references are those of 0273.

| Case | Notes | Tokens | Service | Reference | Gap | Limit | Rounds | Generated | Warnings |
|---|---|---|---|---|---|---|---|---|---|
| maintnorm | maintnorm | 32,387 | 43.79 (3.359) | 43.60 (3.630) | -0.19 | 1 | 45 | 0 |  |
| maintnorm | maintnorm | 302,174 | 49.90 (3.193) | 50.00 (3.330) | 0.10 | 1 | 394 | 0 |  |
| smollm2 | maintnorm | 100,527 | 53.86 (2.500) | 54.31 (2.460) | 0.45 | 1.5 | 97 | 0 |  |
| four-turns | maintnorm | 401,948 | 47.47 (3.116) | 48.20 (2.980) | 0.73 | 2 | 547 | 110,949 |  |
| four-turns | banking77 | 401,948 | 47.27 (2.369) | 48.30 (2.360) | 1.03 | 2 | 547 | 110,949 |  |
