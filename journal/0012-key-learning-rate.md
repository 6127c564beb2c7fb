# Scalar fidelity: the keys' learning rate, and epsilon

**Problem.** The first demo ended with a scalar agreement of 0.43, although the base model's scalars had
correlated 0.97 with the true derivative (0004). All figures are from one seed.

**Wrong guesses.** Rounding to bf16: after 1,200 steps, float32 correlated 0.73 and bf16 0.74. The agreement
estimate itself: the true derivative disagreed with the scalars too.

**Cause.** Pythia-70m's later blocks have queries of magnitude up to 900 and attention logits near 50,000,
which differ by only about 12 between the keys of a note. Those queries amplify any update of the key
weights. After 1,200 steps the spread in the last block was about 150: attention had become a hard maximum,
and the loss jagged.

| Factor on the learning rate of queries; keys; vectors | Held-out loss | Correlation | Agreement |
|---|---|---|---|
| 1; 1; 1 | 1.641 | 0.71 | 0.36 |
| 1; 1; 0.1 | 1.656 | 0.62 | 0.77 |
| 1; 0.1; 1 | 1.565 | 0.99 | 0.93 |
| 1; 0.02; 1 | 1.563 | 0.99 | 0.93 |
| 1; 0; 1 | 1.587 | 0.99 | 0.92 |
| 0; 0; 1 | 1.564 | 0.99 | 0.92 |
| 16; 1/16; 1, as rescaling the weights in `prepare` would give | 1.606 | 0.95 | 0.83 |

Generated notes; the factors on queries and keys applied to the last three blocks.

**Decision.** `key_learning_rate_fraction = 0.05` in every block. Other model families are unmeasured.

## Epsilon

Correlation with the true derivative on 400 steps of generated notes, in bf16; rank correlation in brackets.

| Training steps of the back | 3e-4 | 5e-4 | 7e-4 | 1e-3 |
|---|---|---|---|---|
| 0 | 0.975 (0.96) | 0.90 (0.97) | 0.83 (0.98) | 0.73 (0.98) |
| 200 | 0.96 (0.94) | | | 0.75 (0.98) |
| 3,000 | 0.92 (0.90) | | | 0.97 (0.97) |

At 1e-3, one or two of the 400 steps cross a jump in the untrained loss: a scalar of 856 for a derivative of
18. Float32 gives the same correlation. Smaller samples miss these steps: 150 gave 0.99, and the test's 50
pass. On MaintNorm, 200 steps at 1e-3 gave 0.997 before and 0.987 after training.

Only 3e-4 stays above 0.9 at every point, but its bf16 noise grows as the derivatives shrink. Which value
trains fronts better was not measured here.
