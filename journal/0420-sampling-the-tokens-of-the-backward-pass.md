# Sampling the tokens of the backward pass

**Problem.** Matrix products take three quarters of the engine's time, at nearly the rate of their instructions ([0353](0353-the-engine-against-0.2.0.md)).
Both forward passes must be complete, because the scalar is their loss difference. The backward pass is 46% of the operations, and a token that the
model predicts well adds almost nothing to the gradient.

The measurements that led to dc1c41d were lost with their machine. All figures below were measured afterwards, in a model-labelled review.
[0460](0460-review-of-row-sampling-amx-and-the-last-round-changes.md) is a second one.

**Design.** In each layer, a segment's threshold is 0.75 of the mean norm of its rows' gradients. A smaller row is kept with the probability
norm / threshold, and divided by it. Both backward products of the MLP and of the attention output run on the kept rows. Their inputs are computed again from
saved values, so that only kept rows are packed. A server's first 2,048 tokens of a round are not sampled.

A sampled microbatch also omits the first block's input gradients. They served only the two norms that read the upload, and `linearized_scalar`.

## Gain alone

Against the parent commit, by the method of 0353, with weights after 0.3 to 0.5M tokens of each corpus, on held-out notes. Medians and quartiles of 8 to 30 rounds.

| Pythia-70m | Tokens of the server's round | Rows kept, last block to first | Ratio of the rates |
|---|---|---|---|
| Generated notes, 81% accuracy | 11,200 | 52 to 65% | **1.10** (1.09 to 1.11) |
| MaintNorm, 50% | 10,100 | 62 to 74% | 1.07 (1.06 to 1.10) |
| GCIDE, 37% | 11,600 | 84 to 88% | 1.03 (1.02 to 1.04) |
| Generated notes | 2,500 | | 0.99 (0.98 to 1.00) |
| Generated notes, with the sampling off | 11,200 | All | 0.97 (0.96 to 0.97) |

**The gain depends on how predictable the text is,** and the reference workload is the most favourable. Base weights keep 89% of its rows. Computing the
inputs again costs 3%, so small rounds are slightly slower than before. A server of a 1.4B model has about 2,500 tokens a round; it was not measured.

## Error against the threshold

The variance that sampling adds to a round's gradient, as a share of the variance between two rounds of 330 different steps. The ranges are over the
blocks' four kinds of matrices. Adding 2% is like training on 2% fewer tokens.

| Threshold | Generated, trained | Base weights | MaintNorm | GCIDE | Rate on generated notes, against 0.75 |
|---|---|---|---|---|---|
| 0.5 | 0.4 to 0.7% | 0.3 to 0.7% | | | |
| **0.75** | 0.9 to 1.8% | 1.4 to 3.0% | 1.7 to 2.1% | 3.3 to 4.9% | 1 |
| 1 | 1.8 to 3.6% | 5 to 11% | | | 1.009 |
| 1.5 | 6 to 11% | 25 to 48% | 14 to 18% | 38 to 44% | 1.027 |
| 2 | 15 to 27% | 65 to 101% | | | |

At 0.75, the relative error of a matrix's gradient is 2 to 3% on generated notes, 4 to 5% on MaintNorm and 12 to 14% on GCIDE, where the gradient is mostly
noise. Its slope on the unsampled gradient is 0.996 to 1.009. On GCIDE the added variance is about as large as the gain, so sampling buys nothing there.

## Review

| Question | Answer |
|---|---|
| Is it unbiased? | Each selection is. Clipping is not linear, but on generated notes 13.3% of the sampled tokens were clipped somewhere with and without sampling, and almost none on the other corpora. |
| Which weights get less? | The norms that read the upload, 2,048 weights, learn only from each server's unsampled tokens. Under a backlog those are the stale ones. Adam removes the smaller scale. |
| Are scalars affected? | No. Losses and scalars keep their bits. Later steps have no `linearized_scalar`, so its monitor sees about 60 steps of each server and round. |
| Is it deterministic? | The sample depends on the segment and the weights, and its use on the microbatch's offset. A truncation keeps those offsets, and deep verification repeats the steps in order. |
| Does the clipping bound hold? | A kept row grows at most to the threshold, and the sum of a segment's norms by at most one threshold. Rows that cancel may no longer do so. |

No test covered sampled rows together with truncation, stale steps, several thread counts or degenerate uploads. The new ones pass, with the existing
bound of three honest steps for an upload's weight.

## Rejected

| Variant | Gain | Why not |
|---|---|---|
| Sampling the attention input's products too | 1.020 | The added variance of that matrix rises from 1.8 to 4.7%, and from 3.0 to 9.6% on base weights. |
| 512 unsampled tokens instead of 2,048 | 1.020 | It would start to sample the small rounds of the quality table, which could not be repeated in time. It is the best remaining candidate. |
