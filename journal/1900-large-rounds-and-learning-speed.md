# The row of 10,000 steps, and learning speed

**Problem.** 15,000 steps/s give rounds of 10,000 steps, which must stay within 1 point of full training. 1704 also asked whether more steps a second learn faster, and finished no run.

**Method.** `experiments/training_quality/paired_rounds.py` runs the production engine with frozen fronts, on the same notes in the same order. 24 members each compress their gradient,
and the stale ones compute before the last update is applied. Every run has one seed.

| Saving | Effect |
|---|---|
| No minus pass | Over a quarter less CPU time, with equal digests of the weights after five rounds |
| The front runs once for each distinct prefix of a block of notes | 0.41 rows a token in 6M tokens, instead of 0.60 in a round |
| Pythia-14m as a proxy, with cached fronts | 10 CPU seconds for 10,000 steps, instead of 65 |
| Variants continue from a saved state | 17 rounds instead of 58 |

## The row

The engine is that of a2f3cc0d, with float16 uploads and 6 of 24 members stale. The run took 4.1 core-hours. It was resumed at 13M tokens, so one of its rounds had no stale step.

| Pythia-70m, 10,000 steps a round | 6.4M tokens | 13M | 27M | 33M | 40M | 47M | 60M |
|---|---|---|---|---|---|---|---|
| Rounds | 20 | 41 | 83 | 104 | 125 | 147 | 188 |
| Accuracy (loss) | 67.61 (1.219) | 68.54 (1.115) | 69.40 (1.067) | 69.71 (1.052) | 70.11 (1.040) | 70.19 (1.031) | **70.44 (1.020)** |

**It is 0.54 points behind full training's 70.98,** against 0.41 with 9,500 steps and release 0.3.0 (0440). It is within 1 point from 40M tokens on, and never reaches 70.98.
The reference (0223) was not repeated. It had the same held-out notes, in 63,805 tokens instead of 63,450.

## Learning speed

Three such runs would take 12 core-hours, so the sizes were compared on the proxy. Rounds of 1,000 steps had 6 members and no stale step. A round takes 0.33 s at 3,000 steps/s, and 0.67 s at the other rates.

| Pythia-14m | 3,000 steps/s | 15,000 | 33,000 |
|---|---|---|---|
| Steps a round | 1,000 | 10,000 | 22,000 |
| After 20 rounds | | 64.91 (1.423) | 65.08 (1.412) |
| After 83 to 100 rounds | 67.66 (1.170) at 100 | 68.27 (1.134) at 83 | 68.42 (1.124) at 85 |
| At 13M to 14M tokens | 68.55 (1.100) | 67.18 (1.211) | 65.08 (1.412) |
| At 26.5M tokens | 68.83 (1.082) | 68.27 (1.134) | 67.31 (1.221) |
| The last reading | 68.98 (1.078) at 30.5M | 68.88 (1.084) at 60M | 68.42 (1.124) at 60M |
| Minutes until a loss of 1.125 | 1.1 | 1.05 | 0.94 |
| Until 1.107, its loss where Pythia-70m came within 1 point | 1.8 | 1.4 | Not reached in 0.94 |
| Until 1.084 | 4.2 | 2.1 | |

The minutes are interpolated between readings.

- **Large rounds do waste their steps on this corpus.** 22,000 steps teach about as much as 10,000, so 33,000 steps/s save a tenth of the time for twice the notes. 15,000 steps/s are ahead of 3,000 only after the first minute, and twice as fast at the end.
- **22,000 steps probably miss the limit at 60M tokens.** Their 85 rounds equal 95 of 10,000 steps on the proxy, and Pythia-70m then has 69.6, which is 1.4 behind. By the same ratio they would be within 1 point after about 110 rounds, or 1.2 minutes. Both are estimates.
- The equality of large rounds transfers at the start: Pythia-70m had 67.55 (1.218) after 19 rounds of 26,000 steps (1704), and 67.61 (1.219) after 20 of 10,000.

**What the proxy cannot show.** It has no full-training reference, and it is 1.6 points below Pythia-70m. Its matrices are a quarter as wide, so the same rate is a smaller step. That probably understates large rounds.

## Not fixed

| Pythia-14m, 10,000 steps a round | 20 rounds | 41 rounds |
|---|---|---|
| The defaults | 64.91 (1.423) | 67.18 (1.211) |
| Twice the rates of the matrices and the head | 65.72 (1.326) | 67.62 (1.170) |
| That, with the whitening of 1903 instead of shrinking the gradient's dominant directions | 64.31 (1.370) | 67.17 (1.183) |

The schedule gives rounds of 22,000 steps the same peak rate as those of 10,000, where its square-root rule would give 1.06 to 1.7 times as much from 10M tokens on. Removing that cap is the first thing to try. The proxy cannot
justify it, because its width alone could explain a gain from twice the rate, and the run on Pythia-70m needs another 4 core-hours. No default changed.
