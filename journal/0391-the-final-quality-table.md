# The quality table on the final numerics

**Problem.** Three rows of 0273 preceded the code that they described. The kernels, the peak rates and the stale share (0390) have changed since.

**Method.** One run of `python -m benchmarks.training_quality --cores 24` from a copy of commit b7503ad, with seed 0. No case was repeated. The jobs of `gcide` and
`large-rounds` were prepared before 0390, and their `job.toml` was edited to equal a new job's. Cells are accuracy (loss), and the references are those of 0273.

| Case | Notes | Tokens | Service | Reference | Gap | Limit | Rounds | Generated | Warnings |
|---|---|---|---|---|---|---|---|---|---|
| gcide | gcide | 35,785 | 30.28 (3.883) | 30.10 (4.120) | -0.18 | 1 | 33 | 0 |  |
| gcide | gcide | 305,495 | 37.13 (3.335) | 37.20 (3.360) | 0.07 | 1 | 205 | 0 |  |
| gcide | gcide | 8,005,867 | 45.55 (2.711) | 46.50 (2.660) | 0.95 | 1 | 5,197 | 0 |  |
| one-large-device | maintnorm | 300,001 | 49.17 (3.053) | 50.00 (3.330) | 0.83 | 1.5 | 8,067 | 0 |  |
| smollm2 | maintnorm | 100,527 | 53.86 (2.502) | 54.31 (2.460) | 0.45 | 1.5 | 97 | 0 |  |
| four-turns | maintnorm | 402,121 | 47.49 (3.126) | 48.20 (2.980) | 0.71 | 2 | 700 | 113,054 |  |
| four-turns | banking77 | 402,121 | 47.13 (2.373) | 48.30 (2.360) | 1.17 | 2 | 700 | 113,054 |  |
| first-site-stops | maintnorm | 401,899 | 46.05 (3.342) | 48.20 (2.980) | 2.15 | 4 | 602 | 80,375 |  |
| first-site-stops | banking77 | 401,899 | 47.76 (2.326) | 48.30 (2.360) | 0.54 | 2 | 602 | 80,375 |  |
| late-maintnorm | banking77 | 401,754 | 45.91 (2.597) | 48.52 (2.320) | 2.61 | 4 | 612 | 40,196 |  |
| late-maintnorm | maintnorm | 401,754 | 45.87 (3.137) | 46.84 (3.193) | 0.97 | 2 | 612 | 40,196 |  |
| late-banking77 | maintnorm | 402,001 | 47.39 (3.400) | 48.93 (3.145) | 1.54 | 4 | 601 | 39,955 |  |
| late-banking77 | banking77 | 402,001 | 43.56 (2.750) | 43.72 (3.056) | 0.16 | 2 | 601 | 39,955 |  |
| maintnorm | maintnorm | 32,273 | 44.42 (3.328) | 43.60 (3.630) | -0.82 | 1 | 51 | 0 |  |
| maintnorm | maintnorm | 302,320 | 49.99 (3.196) | 50.00 (3.330) | 0.01 | 1 | 460 | 0 |  |
| wrong-labels | banking77 | 153,055 | 47.89 (2.268) | 48.04 (2.266) | 0.16 | 0.5 | 198 | 0 | outlying_device, banking77-0 |
| many-small-devices | maintnorm | 300,754 | 49.70 (3.111) | 50.00 (3.330) | 0.30 | 1.5 | 345 | 0 |  |

These cases have no result on that commit, and the docs keep their figures of 0262 and 0273: `large-rounds`.

The longest finished case took 27 minutes.

## An earlier run

Seven cases also ran on ce833d9, before the new rates and the sampled head gradient. Their gaps show the spread between runs.

| Case | Gaps |
|---|---|
| `maintnorm` at 30,000; 300,000 | -0.34; 0.05 |
| `four-turns`: MaintNorm; Banking77 | 1.06; 1.00 |
| `first-site-stops`: MaintNorm; Banking77 | 2.28; 0.52 |
| `late-maintnorm`: Banking77; MaintNorm | 2.62; 1.11 |
| `wrong-labels` | -0.13 |
| `many-small-devices` | 0.49 |
| `smollm2` | 0.47 |
