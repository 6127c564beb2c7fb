# The quality table with sampled rows

**Problem.** Since 0391, the attention input's differences have 8 bits, and the backward pass samples a server's tokens after its first 2,048 of a round (0420).
The case `large-rounds` had no result since 0262.

**A fault of the benchmark.** `large-rounds` used the midpoint pass, which disables the sampling, so it would have passed without testing it. It now runs both passes.
Each of its 24 members computes about 12,700 tokens in one call, as a server does, so 84% of the tokens are candidates for sampling.

**Method.** `benchmarks.training_quality` from a copy of commit e13f2d9, with seed 0, on a loaded machine with AMD Zen 5 cores. Cells are accuracy (loss), and the references are those of 0273.
`one-large-device` and `gcide` ran on 022d971. Both commits give equal weights and scores, bit for bit, after three rounds of 650 to 6,400 tokens on Pythia-70m and on SmolLM2.

| Case | Notes | Tokens | Service | Reference | Gap | Limit | Rounds | Generated | Warnings |
|---|---|---|---|---|---|---|---|---|---|
| maintnorm | maintnorm | 32,387 | 43.79 (3.359) | 43.60 (3.630) | -0.19 | 1 | 45 | 0 |  |
| maintnorm | maintnorm | 302,174 | 49.90 (3.193) | 50.00 (3.330) | 0.10 | 1 | 394 | 0 |  |
| smollm2 | maintnorm | 100,527 | 53.86 (2.500) | 54.31 (2.460) | 0.45 | 1.5 | 97 | 0 |  |
| four-turns | maintnorm | 401,948 | 47.47 (3.116) | 48.20 (2.980) | 0.73 | 2 | 547 | 110,949 |  |
| four-turns | banking77 | 401,948 | 47.27 (2.369) | 48.30 (2.360) | 1.03 | 2 | 547 | 110,949 |  |
| first-site-stops | maintnorm | 401,943 | 46.13 (3.301) | 48.20 (2.980) | 2.07 | 4 | 527 | 80,737 |  |
| first-site-stops | banking77 | 401,943 | 47.87 (2.333) | 48.30 (2.360) | 0.43 | 2 | 527 | 80,737 |  |
| late-maintnorm | banking77 | 402,190 | 45.86 (2.589) | 48.52 (2.320) | 2.66 | 4 | 506 | 39,977 |  |
| late-maintnorm | maintnorm | 402,190 | 45.94 (3.143) | 46.84 (3.193) | 0.90 | 2 | 506 | 39,977 |  |
| many-small-devices | maintnorm | 300,754 | 49.70 (3.108) | 50.00 (3.330) | 0.30 | 1.5 | 345 | 0 |  |
| late-banking77 | maintnorm | 401,883 | 47.31 (3.392) | 48.93 (3.145) | 1.62 | 4 | 508 | 40,562 |  |
| late-banking77 | banking77 | 401,883 | 43.67 (2.748) | 43.72 (3.056) | 0.05 | 2 | 508 | 40,562 |  |
| wrong-labels | banking77 | 153,268 | 47.88 (2.274) | 47.82 (2.270) | -0.07 | 0.5 | 143 | 0 | outlying_device, banking77-0 |
| large-rounds | generated | 60,194,582 | 70.57 (1.017) | 70.98 (0.993) | 0.41 | 1 | 198 | 0 |  |
| one-large-device | maintnorm | 300,001 | 49.22 (3.048) | 50.00 (3.330) | 0.78 | 1.5 | 8,067 | 0 |  |
| gcide | gcide | 35,511 | 30.27 (3.876) | 30.10 (4.120) | -0.17 | 1 | 26 | 0 |  |
| gcide | gcide | 305,882 | 36.99 (3.336) | 37.20 (3.360) | 0.21 | 1 | 161 | 0 |  |
| gcide | gcide | 8,005,696 | 45.58 (2.700) | 46.50 (2.660) | 0.92 | 1 | 4,035 | 0 |  |

## Large rounds

9,500 steps a round, and 7 of 24 members stale. The run had 9 cores and these additional readings, and took 51 minutes.

| | 13M tokens | 20M | 33M | 47M | 60M |
|---|---|---|---|---|---|
| The defaults, with sampling | 68.61 (1.117) | 69.10 (1.087) | 69.77 (1.051) | 70.20 (1.029) | 70.57 (1.017) |
| The tuning run of 0390, without | 68.58 (1.120) | 69.04 (1.090) | 69.69 (1.056) | 70.14 (1.035) | 70.49 (1.023) |

The two differ in more than the sampling, so its own cost was measured on GCIDE, where it adds the most variance: one member, frozen fronts, 13,000 tokens a round, one seed and the same notes.

| | 1M tokens | 2M | 4M |
|---|---|---|---|
| With sampling | 40.03 (3.089) | 42.04 (2.942) | 44.02 (2.807) |
| Without | 40.17 (3.086) | 42.24 (2.936) | 44.05 (2.803) |

It costs 0.003 to 0.006 of loss there, and 0.03 to 0.2 points.

## GCIDE at 8M tokens

This row is the closest to its limit, so it ran with three seeds. Their number was fixed before the first one ended.

| Seed | 30,000 tokens | 300,000 | 8M | Gap at 8M |
|---|---|---|---|---|
| 0 | 30.27 (3.876) | 36.99 (3.336) | 45.58 (2.700) | 0.92 |
| 1 | 30.30 (3.875) | 36.96 (3.340) | 45.62 (2.698) | 0.88 |
| 2 | 30.58 (3.874) | 37.16 (3.333) | 45.72 (2.696) | 0.78 |

The reference at 8M, like that at 60M, is one run with one setting. A tuned one could take this row past its limit.

Other settings of the service were tried in case of a miss: one member, the midpoint pass, frozen fronts and one seed.

| Change | 1M tokens | 2M | 8M |
|---|---|---|---|
| None, with 1,550 tokens a round | 40.42 (3.064) | 42.48 (2.923) | 46.01 (2.691) |
| Rates times 0.6 | 40.43 (3.068) | 42.22 (2.936) | |
| Rates times 1.6 | 40.50 (3.083) | 42.38 (2.936) | |
| Momentum 0.95, and 0.96 for the head | 40.04 (3.104) | | |
| Momentum 0.7, and 0.8 for the head | 40.41 (3.081) | | |
| 6,200 tokens a round | 40.18 (3.074) | 42.31 (2.932) | |

The defaults have the lowest loss, so they stay. **Wrong guess:** small rounds were expected to need more momentum.
The first row is 0.49 behind full training. The pool's remaining gap may come from its devices' own fronts, which the back adapts to while the table scores the base front; that was not isolated.

## The commands, as a user runs them

A job without a budget, `up` with three servers, and 1,000 steps of 48 devices at two sites.

| Check | Result |
|---|---|
| The pilot | 38.8 on MaintNorm and 39.3 on Banking77, after 16,000 tokens of each |
| `status` and `/metrics` | First-pass loss and accuracy of the pool and each site, their ages and the learning rate |
| SIGKILL of all servers, and a restart | The same figures, and an export with the same bytes. `export` and `pin` name their version. |
| `compare --site-turns 2` without `--heldout`, 20,000 tokens | Progress, its own split and tokens by site. The first site was 3.2 points behind, with a lower loss; so short a run has no rehearsal. |
| `benchmarks.operations.quality_monitoring`, with Banking77 and with generated notes as the first site | No `noisy_scalars` or `divergence` in any phase. The device and the site with random labels are named. |
| Shuffled labels | Named within 24 steps on generated notes. On Banking77, not named within 32 steps there, but named in `wrong-labels` changed to shuffle, with a gap of -0.04. |

It found two faults.

- 32 devices that held the same 100 notes got `regression`, whose message blamed the held-out file. A note that another device holds counts as unseen, and the
  pool cannot distinguish the two causes, so the message now names both.
- `quality_monitoring` waited 10 minutes a step once the pool had rate-limited its faulty device. That device now stops at 24 steps.
