# The last bit-identical changes

**Problem.** After [0420](0420-sampling-the-tokens-of-the-backward-pass.md), the pool needed a few percent more, without a change of any result.
**Only 0.4% was found.**

## Profile

Shares of `perf` samples, in rounds of 11,700 tokens of generated notes on trained weights. They include one server's part of a pool of 24: it reduces a
24th of the tiles, and applies all updates.

| Part | Share |
|---|---|
| int8 forward and input-gradient products | 49.5% |
| int8 weight gradients | 14.7% |
| bfloat16 queries and keys | 6.0% |
| Rounding and packing | 5.9% |
| Attention | 5.1% |
| Activation, norms and sums | 5.3% |
| The loss, and the head's sparse products | 2.9% |
| Selecting, gathering and scattering rows | 1.6% |
| Optimizer; applying updates | 1.8%; 0.9% |
| Python, in `compute_steps` | Under 0.5% |

The depth loops are 89% of the first row, and their samples are spread evenly over their instructions. Activation and rounding are no faster on operands in
the L1 cache, so fusing them saves nothing.

## Each change

Ratios of the rates by the method of [0353](0353-the-engine-against-0.2.0.md), with quartiles within about 0.002.

| Change | Ratio | Outcome |
|---|---|---|
| A parallel block selects, rounds and packs its output gradients once, for both branches | 1.004; 1.005 | **Kept.** It also saves 3% of the activation memory. |
| Fewer scalar instructions in the int8 depth loops | 1.002 | Not kept |
| The same in the floating-point loop | 0.997 | |
| The rotation's constants stay in registers | 1.03 to 1.05 for that kernel, about 1.001 in all | Not kept |
| The rotation of two rows interleaved with ordered assembly; the forward activation on 8 registers | 1.01; 0.98 for those kernels | |
| The backward pass's activation reads the saved rows directly, without gathering them | 0.999 | |
| The rotary embedding for all heads of a row at once | From 0.55 to 0.79% of the profile | |
| The head's sparse products with the entries in the inner loop | Unchanged in the profile | |
| Weight gradients in strips of 128 rows | 0.995 | |
| Microbatches of 128, 288 or 384 tokens, which changes the bits | 0.989; 0.997; 0.994 | |

**Wrong guess:** that the 14% of samples in scalar instructions could be removed. Most of them issue while the vector units or the caches are busy.
