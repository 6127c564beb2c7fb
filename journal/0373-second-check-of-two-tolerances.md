# A second check of the overlap test and the audit's compressed tiles

This check is a model's, which wrote neither. **Neither was as strict as it could be.** Both are tightened, and the product passes unchanged.

## `tests/simulation/test_overlap.py`

| Property | At d1fa1db | Before this check | Now |
|---|---|---|---|
| From a proposal to its computation | Under 0.02 s | Deleted with the predicted verdicts | Under 0.02 s, without a token budget |
| Version at which an aborted round's steps are scored | The committed one, for all | Exact for the kept computation; unbounded for the others | The others at most one later. The kept computation fills the first round. |
| Refusal of such a step | Accepted | Accepted | Fails |
| Computations on staged weights, of 150 possible | Over 75 | Over 75 | Over 100, and over 95% of those that ran. Measured: 126 of 126. |
| Objects of finished rounds | 18 more than at the start, open rounds included | The same | No attempt or computation, and one channel for each member |

## Compressed tiles in `tests/promise_audit`

An update could differ from its independent recomputation by 0.5 of its norm. Rounding to four levels gives 0.34, so an unrelated error of 0.37 passed. The comparison of bits
does not cover such an error, since it runs the engine's own optimizer. The tolerance could hardly be lower, so the measure had to change.

The audit now also excludes the rounding. Each expected value must lie in its level's interval, and the scales must be those of the expected values.
The `reference` suite, with seed 31 at c59f216, exited 0 with 1,848 compressed tiles:

| Error | Median | Maximum | Tolerance |
|---|---|---|---|
| Update, with rounding (kept) | 0.34 | 0.37 | 0.5 |
| Update, outside its intervals | 0.0015 | 0.0081 | 0.05 |
| Update's scales | 0.0098 | 0.024 | 0.05 |
| Momentum, with rounding (kept) | 0.29 | 0.40 | 0.5 |
| Momentum, outside its intervals | 1e-8 | 0.001 | 0.01 |
| Momentum's scales | 0.0023 | 0.0027 | 0.01 |

The new tolerances were set before that run. An earlier attempt timed out at its start, because the kernels had not been compiled.

**Not covered.** Only the `reference` suite has compressed tiles, and its rounds are small. The audit does not model the limit on the rate along the dominant directions,
which only large rounds reach.
