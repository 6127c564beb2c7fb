# Sampling the logits' gradients

**Problem.** Matrix products take 77% of the engine's time, nearly all of it in their inner loops, so only fewer operations help. The head's two backward
products are 7% of the reference model's operations, although most of a token's logit gradients are tiny. [0281](0281-the-rest-of-the-compute-phase.md)
rejected dropping the small ones, because that is biased.

**Design.** Gradients of labels, and those above 1/96 of the row's positive sum, stay exact. The rest are sampled systematically, in proportion to their
sizes. That is unbiased, keeps the row's sum at 0, and adds at most 1% of a one-label row's squared norm as variance. The sample's offset is a hash of the row,
so results stay deterministic. Both products become about 100 scaled additions of bfloat16 rows for each token, at most. Losses and scalars keep their bits.
The head's backward copy takes 2 bytes a weight instead of 1. Only `precision = "auto"` samples.

| Samples | Gain alone | Outcome |
|---|---|---|
| 64 | 1.031 | Two tests on random weights, whose probabilities are nearly uniform, exceeded their 20% bound on a gradient's error. |
| **96** | 1.025 | All bounds hold. |

Sampling and the two sparse products take about 2.4% of the time. A larger vocabulary should gain more, which was not measured.

Held-out accuracy (loss) from `experiments/precision/product_precision.py train`, with the variants `auto` and `dense`:

| Pythia-70m | Sampled | Dense |
|---|---|---|
| GCIDE, rounds of 8,000 tokens, 0.26M tokens | 35.74 (3.419) | 35.65 (3.420) |
| 0.51M | 38.06 (3.240) | 37.97 (3.242) |
| 0.77M | 39.32 (3.143) | 39.45 (3.147) |
| 1.02M | 40.15 (3.077) | 40.18 (3.079) |
| Banking77 with 64 samples, rounds of 2,000 tokens, 0.21M tokens, two seeds | 48.17 (2.278); 48.09 (2.286) | 48.19 (2.292); 48.11 (2.298) |

Larger rounds and SmolLM2 were not compared.

## Not built

- **Sampling tokens for the blocks' weight gradients.** It adds variance in proportion to the work that it saves, like training on fewer tokens.
- **Strassen's algorithm for the weight gradients.** It saves 2.5% of the time, and needs 1.75 times the packing, which already takes 2.5%.
- **Skipping the first block's input gradients,** for the reasons in 0281.
