# The row of 10,000 steps, and learning speed

**Problem.** 15,000 steps/s give rounds of 10,000 steps, which must stay within 1 point of full training. 1704 also asked whether more steps a second learn faster, and finished no run.

**Method.** `experiments/training_quality/paired_rounds.py` runs the production engine with frozen fronts, on the same notes in the same order. 24 members each compress their gradient,
and the stale ones compute before the last update is applied. Every run has one seed.

| Saving | Effect |
|---|---|
| No minus pass | A third less CPU time, with equal digests of the weights after five rounds |
| The front runs once for each distinct prefix of a block of notes | 0.41 rows a token in 6M tokens, instead of 0.60 in a round |
| Pythia-14m as a proxy, with cached fronts | 10 CPU seconds for 10,000 steps, instead of 65 |
| Variants continue from a saved state | 17 rounds instead of 58 |
