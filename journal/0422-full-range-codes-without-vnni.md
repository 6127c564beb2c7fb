# Full-range codes without VNNI

**Problem.** Scalars should correlate at least 0.98 with float64. With AVX2 alone, 400 steps of generated notes gave 0.975, and VNNI gave 0.988
([0350](0350-precise-queries-keys-and-start-token.md)). `vpmaddubsw` adds two products in an int16, so both operands' codes were limited to 90 instead of 127.

**Change.** A left code plus its offset is never negative. So the sum cannot saturate if the two right codes, and also their sum, are within 128.
Weights are now scaled so that the largest such sum is 127, and left rows use all of their range. For normally distributed values, the largest sum is about 1.3 times the
largest value, so the weights keep about the precision that they had. The inner loop is unchanged. A weight gradient's operands have 127 and 64 instead
of 90 and 90; Zen 5 uses 63 for both. Results with VNNI keep their bits.

**Result.** Base Pythia-70m, int8 uploads of a float64 front, AVX2 on a Zen 5 CPU. The sample of 0350 was not kept, so these are new ones.

| Generated notes | Steps | VNNI | AVX2, before | AVX2, now |
|---|---|---|---|---|
| Of 24,000 devices, with ill-conditioned steps | 3,195 | 0.9951 | 0.9907 | **0.9958** |
| The same, lowest of eight windows of 400 steps | 400 | 0.973 | 0.974 | 0.974 |
| The same, windows below 0.98 | | 1 | 2 | 1 |
| The defaults of `generate-notes` | 1,987 | 0.9962 | 0.9952 | **0.9966** |

With AVX2, new samples of 400 steps give 0.996 on GCIDE and 0.997 on Banking77, where 0350 had 0.994. SmolLM2, at 0.987 there, was not repeated.

The RMS error of `test_swapping_plus_and_minus_negates_int8_scalars_within_their_noise` fell from 0.036 to 0.024, so all instruction levels now have VNNI's
bounds. The gradients' relative errors are within 3% of the earlier ones, except the head's, which rose from 1.5 to 2.0%.

**Wrong guess:** that only AVX2 has samples below 0.98. A few ill-conditioned steps decide the correlation of 400, with any int8 instructions.

| Rejected, on the first sample with the earlier AVX2 codes | All steps | Lowest window |
|---|---|---|
| The attention input in float32, in both passes | 0.9928 | 0.970 |
| The MLP's output in float32 | 0.9897 | 0.975 |
| All forward products in float32 | 0.9983 | 0.994 |

Only the last row protects every window, because the rounding of any earlier layer moves a near-tie in a softmax. It gives up int8 for half of the operations.
