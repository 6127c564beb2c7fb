# Tighter limits on one upload's gradient

**Problem.** With the limits of [0119](0119-gradient-clipping.md), a degenerate upload weighed up to 15 honest steps on a trained SmolLM2, and 9.5 when
measured again. The norms of each matrix showed four causes:

| Cause | Change | Largest ratio on the trained SmolLM2, one step |
|---|---|---|
| | None | 13.2, with 37 tokens |
| A step of 17 tokens had the allowance of 64. | The size is per token, from 16 tokens on. | Measured with the next row |
| A gated MLP multiplies by activations that an upload can make massive, and those also concentrate the norms' inputs. | With a gated MLP, the gradients of both MLP matrices and of the norms' weights have their own clips. The output matrix's size counts each token times its input's norm. | 8.2, with 37 tokens |
| For unrelated tokens, both terms of the size are equal, so their sum left 1.4 times the room for either. | The size takes the larger term. | 5.1, with 17 tokens |
| Random labels give all tokens a common gradient, which inflated the calibrated limits by up to 2.5 times. | Calibration uses steps of 16 tokens. | 2.8, with 17 tokens |

Those figures have a limit factor of 1.5, which clipped honest steps of the tests' random models by up to a fifth. The factor is now 2.

`python -m benchmarks.engine.upload_weight`, the largest ratio over 13 uploads and 4 steps, with that of the median tile in parentheses:

| | Before | After |
|---|---|---|
| SmolLM2-135M, base | 3.8 (0119) | 1.1 (3.7) |
| SmolLM2-135M, 400 steps | 9.5 (29) | 4.4 (11) |
| Pythia-70m, base | 5.5 (5.0) | 2.5 (3.6) |
| Pythia-70m, 600 steps | 7.4 (11) | 5.0 (10) |

Accuracy is in [0213](0213-the-tail-of-the-gradient-error.md). At the base weights, on generated notes and Banking77, honest segments exceed 1.1% and 0%
of their limits on Pythia, and 0.8% and 0.15% on SmolLM2. SmolLM2 has about 200 clips, so 55% and 23% of its tokens meet at least one. The time
of its additional clips was not measured.

**Open.** The limits are still fixed. On a Pythia that had learned the audit's narrow text, honest gradients of the lower blocks were about 1% of them.
Limits that follow the honest gradient were not built: they need replicated state that lags the overlapping rounds, and would clip a
late site's unfamiliar notes. Neither was normalizing every step, which would give a memorized note the weight of a new one. The size is also an
estimate: by construction, it misses two repeated tokens whose gradients cancel in the sum but whose inputs differ.
