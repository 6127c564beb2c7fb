# The rest of the compute phase

**Problem.** A quarter of the engine's time was outside the products, and some products were not needed.

**Method.** Rounds of 8,000 to 12,000 tokens of the reference model on 4 virtual Zen 5 cores, alternating between processes, with `perf` attached.
The machine's other cores were saturated. One round varies by 10%, so a total resolves only 2 to 3%, and smaller gains are read from the profile.

## Result

| Against d1fa1db: the median ratio of alternating rounds (quartiles) | Tokens a second |
|---|---|
| With 7 bits in the gradients and the forward MLP ([0280](0280-fewer-multiplications.md)), 24 rounds | 1.15 (1.12 to 1.19); the fastest rounds, 1.23 |
| **The default,** with 7 bits in the gradients only; 30 rounds on an overloaded machine, where the row above gave 1.12 | 1.06 (0.93 to 1.33); the fastest rounds, 1.27 |
| With 8 bits in every product | 1.07 (1.04 to 1.14) |
| AVX2 on the same CPU, 12 rounds | 1.05 (0.99 to 1.06) |
| Pythia-1.4b's shapes: two blocks and the head, 2,000 tokens, 8 rounds, with the first row's types | 1.08 (1.05 to 1.13) |

These include the compression of gradients (0261), which d1fa1db lacks. Counting every token's operations, the share of the instruction limit went from
63% to 72% in the first row. By the operation count, the default lies between that row and the third, at about 1.12 and 70%. **The goal of 1.35 times is missed.** Products are 70 to 77% of what remains, and take 1.15 to 1.3 times as long as the bare loops of 0280.

## Each change

In µs a token and core, of about 280.

| Change | Before | After |
|---|---|---|
| The notes of a segment share their start token: 2.9% fewer rows | | About 7 less |
| Attention on blocks of 4 x 4 scores, with no transposes | 18.6 | 15.3 |
| Prefetching into the L1 cache, and earlier, in rounding and attention's scores; with heavy memory traffic from other cores | 27.0 | 21.4 |
| Products add the residual stream, which holds minus - plus; norms prefetch their inputs | 11.4 | 8.4 |
| GELU as a polynomial to the power of -16, with no exponential | 7.2 | 5.1 |
| The loss prefetches while it computes exponentials | 2.8 | 2.0 |
| No reference counts. Sharing start tokens had raised their cost from 1.9 to about 5, by slicing more arrays. | 1.9 | 0 |
| The depth loop keeps each row's address in a register: 140 instructions for four words, not 149 | | About 2 less |
| A round's sizes and addresses are checked as arrays | 1.3 | 1.1 |

Blocks with one row less remove the padding of rows, 1% by count. That and whole runs in `pack_columns` were too small to measure.

A shared start token is one row for the clipping of 0119. On MaintNorm, with its short notes, two seeds of 0.33M tokens gave 50.16 (3.154) and
50.17 (3.140), against 50.33 (3.157) and 50.28 (3.148) without sharing. `benchmarks.engine.upload_weight` gives 2.2 and, after 600 steps, 4.2.

## Tried without gain

| Variant | Outcome |
|---|---|
| Microbatches of 96, 256, 288 or 384 tokens | Within 2%. At 96, the other kernels gain 2 to 5 µs and the weight gradients lose 6. |
| Weights prefetched as non-temporal, or only into the L2 cache; outputs prefetched for writing, or not at all | Within noise |
| Gradient strips of 128 rows | Within noise |
| LLVM without its schedulers, or without unrolling | 1.00. It first showed 1.06, because the process that ran first in each alternation was slower. |
| The rotation's stages as sums and differences, on the adders | 9.3 ns a group instead of 9.0 |
| Interleaving two rotations by hand | LLVM undoes it |

## Not built

- **Fusing the activation and the rounding into each panel of a product.** Halving the working set, in the table above, bounds the gain at about 3%.
- **The first block's input gradients, 3%.** Its norms' gradients follow from the weight gradient and the weights, but a gradient task runs after the
  weights are released, and the vector tile would wait for seven others. The linearized scalar would exist only for a sample. Only a parallel
  residual saves both products, and a deep model gains under 1%.
- **A sparse gradient of the head.** Each row of the head has its own scale, so a rare token's codes are not zero. The input gradient's operand is
  rotated, and so dense. Dropping small probabilities would bias both.
- **Sharing the parallel residual's rounding and packing,** 0.3% by the profile.
