# Partly stale gradients, int4 gradients, and the rate of large rounds

**Problem.** A saturated server idles for 1.4 cores while it waits for the next version (0240). 0101 rejected filling
that time, because gradients that are all one round late cost 2.2 points. But only a quarter of a round needs to be late.

**Method.** `experiments/training_quality/stale_gradients.py`: the production engine of d1fa1db with frozen fronts, and a second engine one
version behind. Cells are the average's held-out accuracy in % (loss), with one seed and the same order of notes. Seeds
differ by up to 0.4 points, so trust the losses more. No speed was measured.

| Change | GCIDE, 1,000 steps a round, 7.5M tokens | Generated notes, 6,000 steps a round, 30M tokens |
|---|---|---|
| None | 45.31 (2.708) | 68.83 (1.081) |
| An eighth of each round on the previous version | 45.36 (2.708) | |
| A quarter | 45.21 (2.718) | 68.63 (1.095) |
| Half | 44.76 (2.747) | 68.32 (1.121) |
| All | 41.26 (3.028) | |
| Each of 24 gradients rounded to nearest int4, in groups of 64 | 45.08 (2.743) | 68.75 (1.086) |
| Momentum 0.7 instead of 0.85 | 45.04 (2.726) | 68.94 (1.087) |
| That, with a quarter stale; with half | 44.92 (2.730); 44.62 (2.758) | |
| Matrices' and head's rates times 1.5 | | 68.24 (1.143) |
| Times 0.67 | 45.25 (2.721) | 69.24 (1.070) |
| That, with a quarter stale | 45.13 (2.720) | 68.89 (1.080) |
| Times 0.42 | | 69.08 (1.071) |
| 3,000 steps a round | | 69.65 (1.050) |
| 10,000 steps a round | | 68.54 (1.099) |
| That, with a quarter stale and the rates times 0.42 | | 68.65 (1.091) |

**Conclusions.**

- The cost of staleness is far from linear. An eighth is free, a quarter costs 0.1 to 0.35 points, and half 0.5. Early training
  suffers most: at 2M tokens of GCIDE, half cost 1.3 points.
- Round size matters more than either approximation. Halving it gains 0.8 points, so a shorter period helps accuracy as well as latency.
  At 18,000 steps/s, today's period would give rounds of 10,000 steps.
- For large rounds the rate is about 1.5 times too high. On GCIDE it is right, so the rule must change, not the constant.
- **Wrong guess:** less momentum was expected to offset the delay. It did not.
- Plain int4 costs more loss on real text than a stale quarter. Stochastic rounding, rotations and error feedback were not tried, nor
  the two approximations together, nor ACCO's prediction of the next weights (arXiv 2406.02613).
