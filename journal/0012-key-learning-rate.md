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

Scalars must correlate at least 0.9 with the true derivative. On 400 steps of generated notes, epsilon 1e-3 gave
0.73, 0.75 and 0.97 for backs trained on 0, 200 and 3,000 steps. One or two steps cross a jump in the loss: a
scalar of 856 for a derivative of 18. Float32 gives the same correlation. Samples of 50 and 150 missed these
steps, so the test now has 400.

A smaller epsilon avoids the jumps, but rounding noise grows as its inverse: 3e-4 cost a tenth of what a device
learns (0032).

**Source of the noise.** Rounding only one kind of layer's inputs to bf16, on a back trained for 600,000 tokens,
changed a token's loss by this RMS:

| All | Head | Attention input | MLP input | MLP output | Attention output |
|---|---|---|---|---|---|
| 0.0087 | 0.0082 | 0.0012 | 0.0007 | 0.0007 | 0.0003 |

The head's inputs have feature means of RMS 18.6 and vary by only 4.6, so the mean uses two of their 8 bits.

| Option | Outcome |
|---|---|
| A second head product on the rounding error | Not built; 7% more arithmetic |
| Subtract the mean before rounding | 0.0014 instead of 0.0082 in a prototype; needs a product for each note's mean |
| **Add `dot(gradient, rounding error)` to each loss** | No measurable cost in time; results below |

Both corrections use the plus pass's gradient. Equal uploads still give a scalar of exactly 0, but swapped uploads
now negate it only approximately. The first version raced, because the minus pass can run beside the plus pass;
its correction is now a stage that waits for both.

Lowest correlation among three groups of 400 steps, from `experiments/precision/epsilon_sweep.py`:

| Training steps of the back | Correction | 2e-4 | 3e-4 | **4e-4** | 5e-4 | 1e-3 |
|---|---|---|---|---|---|---|
| 0 | No | 0.937 | 0.973 | 0.933 | 0.898 | |
| 0 | Yes | 0.973 | 0.985 | 0.940 | 0.901 | 0.736 |
| 200 | No | 0.982 | 0.946 | 0.994 | 0.984 | 0.996 |
| 200 | Yes | | | 0.998 | | |
| 3,000 | No | 0.885 | 0.925 | 0.952 | 0.967 | 0.959 |
| 3,000 | Yes | 0.978 | 0.989 | 0.990 | 0.990 | 0.978 |

Each row trained its own back, the corrected rows with int4 updates. Backs of 200 steps differ widely: two others
gave 0.75 and 0.63 at 1e-3. The outliers are heavy-tailed, so another sample can be worse.

**Decision.** Epsilon 4e-4, the largest with a margin, and `step_ratio` 0.25, which keeps the update size.

| | 1e-3, uncorrected | 4e-4, corrected |
|---|---|---|
| Six devices after 8,000 steps against one fixed back of 32 devices (frozen: loss 0.815) | 81.74% (0.727) | 81.76% (0.721) |
| MaintNorm held-out, frozen fronts, 64 steps a round, two seeds | 49.51%; 49.45% | 49.41%; 49.37% |
