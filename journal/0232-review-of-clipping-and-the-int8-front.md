# A review of the score clipping and the int8 front

**Problem.** After the audit failed with seed 11 ([0190](0190-second-independent-check.md)), one change altered both the pool's gradient
and the audit's model of it ([0213](0213-the-tail-of-the-gradient-error.md)). That could hide a failure instead of fixing it. This review is
model-labelled: it is by a language model that wrote none of the package. It covers the changes since `55743cb` to the kernels,
the device, job preparation and deep verification.

## Is the audit as strict as before?

Yes. The change touched only the audit's clipping formulas, and no tolerance, seed or workload. The table repeats the failed member's three
steps on the recorded weights of version 191. A cell is the largest distance of a matrix's multiplicity from 1; the limit is 0.5.

| Scores clipped in | Recorded weights | With 0.2% noise in the engine's weights, 6 trials |
|---|---|---|
| Neither | 1.05, the original failure | 0.03 to 0.90 |
| The engine only | 0.48 | |
| The checker only | 0.12 | |
| Both | 0.12 | 0.004 to 0.15 |

So the new gradient is well-conditioned where the old one was not. The checker's half alone clears this record, since its float32 pass was
on the tie of two keys and the int8 pass was beside it. The engine's half covers the opposite case. Losing or doubling each of that round's
6 steps gave errors from 0.996 to 1.006, and the checker reported all 12.

The audit now checks the clipped gradient, not plain autograd's, and would not notice the clipping's absence; `test_gradient_limits.py` does.
Tiles with only queries or keys are still left out of the regression.

## Findings

- **With `uses_midpoint_gradient`, the clipping changed the scalar.** With large queries, 8 of 10 scalars were more than 2% off, and one by
  a factor of 10. The other clips are undone by one factor per token, which cannot undo this one. That mode now does not clip scores.
- Reading found no out-of-bounds access, and no path from one step to another's score.
- 12 random sequences of 1,700 device steps mixed batches, deferred updates, snapshots, decay, zero scalars and weights of -0.0. All 168
  digests equalled the audit's replay. Int8 passes and their differences were within 2% of float32.
- A device of release 0.1.0, today's device and the released one again trained in turn on one data directory and a new job. `verify` passed.
- Left as it is: a preempted computation could lose the message that makes its step count final. No round is preempted that late, and the
  lag timeout would end the wait.

## Changed kernel and device tests

| Change | Verdict |
|---|---|
| No upload outweighs an honest step | Stricter: 3 times the honest norm, not 4, and also for 16 tokens. |
| Staged rounds, invalid update headers | Stricter: they include the weight decay. |
| The pool of mixed CPU types | Stricter: deep verification, with lost and doubled gradients. |
| A download to an unwritable path makes no request, not one | As strict: it is still not retried. |
| Element types for item sizes; the in-place `double_update` | The same cases. |
