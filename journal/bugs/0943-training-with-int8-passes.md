# Int8 passes train, although some scalars are far off (open)

**Found by** [0654](0654-scalars-with-the-wrong-sign.md), which made them optional. A setting that `prepare` accepts must train correctly, or be refused.

**Symptom.** With `pool.uses_int8_passes`, about one scalar in 300 is off by more than a standard deviation. **Cause.** Rounding changes an ill-conditioned step.

**Measurements.** Each figure is one run. The first table has the gaps to full training, from `python -m benchmarks.training_quality --settings`.

| Case | Limit | `uses_int8_passes` | Also `precision = "int8"` |
|---|---|---|---|
| MaintNorm at 30,000 and 300,000 tokens | 1 | -0.7, -0.1 | -0.7, 0.2 |
| GCIDE at the same | 1 | 0.0, 0.1 | Not run |
| The first site stops: that site, and the other | 4, 2 | 2.8, 0.6 | 2.4, 0.5 |
| SmolLM2 | 1.5 | 0.4 | 0.4 |

Those use the base front, and only a device's own front depends on the scalars. These are its accuracies after 8,000 steps of `experiments/step_rule/fixed_back.py --pool`:

| Device | Untrained | Default | `uses_int8_passes` | Also `precision = "int8"` |
|---|---|---|---|---|
| 3 | 62.1 | 76.3 | 76.2 | 76.2 |
| 4 | 83.4 | 88.6 | 88.6 | 88.6 |
| 5 | 61.6 | 75.7 | 75.8 | Not run |
| 6 | 83.4 | 91.3 | 91.2 | Not run |

**Decision.** Both settings train within the limits, so `prepare` keeps accepting them. The single errors remain. 0654 measured the attempts to remove them: float16 uploads left 5 in 3,000, 8-bit
differences 3, and bfloat16 for up to three kinds of layer 2 or 3. Only float32 products removed them all, and those are the default.

**Test.** `test_no_scalar_of_int8_passes_has_a_large_error`, which is expected to fail. **Cost.** None.
