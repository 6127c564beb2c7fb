# Precise queries, keys and start token

**Problem.** Scalars should correlate at least 0.98 with float64. Base SmolLM2 gave 0.976 with AVX2, and an audit gave 0.948 because of two
ill-conditioned steps ([0280](0280-fewer-multiplications.md)).

**Change** (aed266c). The plus pass computes queries and keys in floating point, because a saturated softmax amplifies their rounding errors. A start
token's large component along one calibrated direction is multiplied in float32. The two parts were not measured separately.

The table has the correlation with the float64 loss difference, on base models with int8 uploads of a float64 front, as in
`experiments/precision/product_precision.py errors`. Pythia-70m has 400 steps and SmolLM2-135M has 256. AVX2 ran on the same Zen 5 CPU.

| | Pythia, Banking77 | GCIDE | Generated notes | SmolLM2, Banking77 |
|---|---|---|---|---|
| VNNI, before (8a26700) | 0.986 | 0.985 | 0.974 | 0.990 |
| VNNI, with this change | 0.997 | 0.997 | 0.991 | 0.992 |
| AVX2, before | 0.975 | 0.977 | 0.961 | 0.978 |
| AVX2, with this change | 0.994 | 0.994 | **0.975** | 0.987 |

**With AVX2, generated notes still miss the target.** That sample has an ill-conditioned step. [0351](0351-seven-bit-differences.md) trades some of
the second row for speed. The audit's round was not repeated.

**Cost alone:** 0.96 times the tokens a core-second with VNNI, by the method of [0353](0353-the-engine-against-0.2.0.md).

## A test that depended on its seed

The change made `test_swapping_plus_and_minus_negates_the_scalar` fail in int8 without VNNI: the largest of 20 errors was 0.123, against a bound of 0.1.
Over 100 seeds, the errors' RMS was 0.0344 before the change and 0.0359 after it, and the bound failed for 26 and 33 seeds. With VNNI the RMS is 0.0247,
and its bound of 0.05 fails for 62 seeds. The int8 case now bounds the mean of 2,000 steps' errors, and their RMS at 0.039, or 0.028 with VNNI.

## Deep verification of an earlier release's run

Deep mode compares bits, so it needs the release that computed the rounds. On a 60-step demo of 0.2.0, that release's `verify --deep` passes.
The current one reads the run, passes P3 to P5, and reports P1 and P2 as unverified, with the reason. It reports no false violation.
