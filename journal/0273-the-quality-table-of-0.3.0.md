# The quality table of 0.3.0

**Problem.** The table's rows came from five scripts and from different commits, so most were not repeated when the defaults changed.
`benchmarks/training_quality` now runs them as one command. `docs/training-quality.md` has the results; this entry has their origins.

| Rows | Commit | Difference from c0468e4 |
|---|---|---|
| MaintNorm, all with two sites, wrong labels, SmolLM2, 2,000 devices | c0468e4 | |
| GCIDE | 0386656 | The MLPs' forward products had 7 bits instead of 8. |
| One device with 90% of the notes | fb684af | It precedes the last kernel changes, and the lower cap of the rate, which its rounds do not reach. |

The last two took 44 and 57 minutes on an overloaded machine, and were not repeated. The 90% row needs 8,067 rounds, nearly all of one step.

## Earlier runs of the same rows

Gaps in points, with `average_power = 7`. A pool's rounds depend on timing, so these also show the spread between runs.

| Case | Before the compression of 0260 | fb684af | c0468e4 |
|---|---|---|---|
| MaintNorm at 30,000; 300,000 | | -0.42; 0.03 | -0.28; 0.31 |
| Four turns: MaintNorm; Banking77 | | 1.27; 0.97 | 0.86; 0.85 |
| The first site stops: MaintNorm; Banking77 | | 2.46; 0.59 | 2.62; 0.53 |
| MaintNorm starts late; Banking77 stops | 0.60; 2.74 | | 0.98; 2.63 |
| Banking77 starts late; MaintNorm stops | 0.38; 1.62 | | 0.43; 1.81 |
| Wrong labels, named in both runs | | -0.07 | 0.23 |

With `average_power = 3`, the site that stops had a gap of 1.6 to 1.8. The shorter average of 0271 costs it the difference. No pool had a warning when
it was read, except `outlying_device` with the wrong labels.

## References

Those of MaintNorm, GCIDE and the two whole sites are copied from 0165, 0166 and the table of 0.2.0, since neither their data nor full training has changed.
The late sites' are new. So is SmolLM2's, because the job behind its earlier figure of 54.6 was not recorded, and notes now start with the model's own BOS token.
Rates of 5e-4, 1e-3, 2e-3 and 3.5e-3 gave 50.15, 52.79, 53.80 and 54.31, so a higher one may gain a few tenths more.

A late site is given 30% of the tokens by sampling its notes, so that both sites get equally many passes, in the service and in full training.
The 4.4 points that prompted that row were measured on other notes, which were not available here.
