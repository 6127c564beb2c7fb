# Whether the int8 front costs accuracy on GCIDE

**Problem.** In 0210, one pair of runs put the int8 front 0.24 points below the float32 front on GCIDE, against a limit of 0.2.

**Method.** `experiments/precision/front_accuracy.py` with 1M tokens and 32 devices that train their fronts, as in 0210, at d1fa1db's defaults. Two things
differ. The vocabulary was trimmed on GCIDE itself, so the accuracies are lower than there. And 3,500 training rows joined the 1,500 held-out ones, which
gives 164,839 scored tokens. A seed fixes the order of devices and notes in both runs of its pair. Cells are accuracy (loss) with the base front in float32.

| Seed | float32 front | int8 front | Change |
|---|---|---|---|
| 0 | 40.60 (3.0598) | 40.62 (3.0604) | +0.02 (+0.0006) |
| 1 | 40.60 (3.0594) | 40.63 (3.0594) | +0.03 (0.0000) |
| 2 | 40.61 (3.0601) | 40.59 (3.0602) | -0.02 (+0.0001) |

**The int8 front costs nothing here:** the mean change is +0.01 points, with a standard error of 0.02. The earlier pair was probably noise on a held-out
set of a third of the size; its loss differed by only 0.002. That pair's own vocabulary was not run again.

**Wrong guess.** 0210 suspected that the back adapts to the rounding of the base front. With no loss to recover, base-front steps in float32 were not built.
