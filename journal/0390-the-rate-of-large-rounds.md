# The rate of large rounds, and a larger stale share

**Problem.** Rounds of 8,000 steps were 0.76 points behind full training, against a limit of 1 (0262). The pool's highest rate needs 9,500 steps a round,
and a stale share of 26% instead of 17% gives 24 servers 6% more throughput.

**Method.** `experiments/training_quality/large_round_variants.py` on generated notes, with 12 members, one seed and the dense head gradient. Cells are the average's
held-out accuracy (loss). The rates are multiples of 4e-4 for matrices and 2e-4 for the head. Nesterov's weight and the dominant directions' factor were temporary parameters of the kernel.

## A proxy with a tenth of the tokens

A round has 950 steps, which the schedule counts ten times. A sixth is stale unless stated.

| Change, alone | 50 rounds | 100 rounds |
|---|---|---|
| None | 67.60 (1.174) | 68.19 (1.123) |
| A third stale | 67.54 (1.179) | 68.15 (1.126) |
| That, with stale gradients times 1/2 | 67.44 (1.177) | 68.11 (1.126) |
| Times 1/4 | 67.47 (1.181) | 68.06 (1.127) |
| Rates times 1.5 | 67.77 (1.155) | 68.28 (1.116) |
| Rates times 0.67 | 67.40 (1.205) | 67.99 (1.135) |
| The vectors' rate times 0.3 | 67.59 (1.177) | 68.20 (1.124) |
| A momentum of 16 levels | 67.68 (1.170) | 68.18 (1.120) |
| Momentum 0.92 | 67.60 (1.175) | 68.05 (1.124) |
| The momentum's weight in Nesterov's term squared | 67.66 (1.177) | 68.16 (1.125) |
| The 16 dominant directions times 0.4 | 67.50 (1.217) | 68.14 (1.137) |

Sampling noise dominates the proxy, which is a point behind real rounds after 100, so it only selected the candidates.

## Rounds of 9,500 steps, a third of them stale

| Variant | 13M tokens | 20M | 33M | 47M | 60M |
|---|---|---|---|---|---|
| All rates times 1.5 | 68.40 (1.122) | 68.75 (1.094) | 69.32 (1.064) | 69.94 (1.042) | |
| That, with stale gradients times 1/3 | 68.50 (1.118) | 68.80 (1.091) | | | |
| That, with Nesterov's weight squared instead | 68.41 (1.122) | 68.89 (1.094) | | | |
| **Matrices' and head's rates times 2.25, dominant directions times 0.6** | 68.58 (1.120) | 69.04 (1.090) | 69.69 (1.056) | 70.14 (1.035) | **70.49 (1.023)** |

The former rule had 70.22 (1.032) at 60M, with 8,000 steps and 15% stale. It was not run at 9,500 steps, nor were the rates times 2.25 without the factor of 0.6,
so that factor's gain alone is unknown. The variant was chosen on the held-out notes of the quality table, as were full training's settings.

## Decision

- The three peak rates rise 2.25 times, and `reference_round_tokens` from 16,000 to 81,000, so a round below the former peak keeps its rate.
- The dominant directions get at most 0.6 of the peak rate. This also applies to stored jobs.
- `max_stale_fraction` rises from 0.15 to 0.25. Weighting stale gradients gained 0.003 of loss, too little to give acked steps unequal weights.

The rule differs from the tested variant in two ways: at 9,500 steps the rate falls after 14M tokens, to 0.7 of the peak at 60M, and the vectors' rate rises too.
0391 measures the rule itself.

**Wrong guesses.** The lower peak of 0262 came from a measurement of the earlier optimizer, and was too low for the damped one. Staleness was expected to need a correction.
