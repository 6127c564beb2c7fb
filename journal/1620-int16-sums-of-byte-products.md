# Int16 sums of byte products, without VNNI

**Problem.** With AVX2 alone, the engine was 1.47 times as fast as 0.3.1, against a target of 1.6 (1432). A byte product took `vpmaddubsw`, `vpmaddwd` and `vpaddd`, so the
backward pass's two units cost as much as 3.5 units of int16.

**Design.** Each half of a word sums its products with `vpaddw`, which wraps. After a span of 32 words, one `vpmaddwd` adds both halves to an int32. The 64 codes that share a sum
have an L2 norm of at most 180 in both operands, so by Cauchy-Schwarz the true sum fits an int16. This replaces the rule of 0422.

- The left codes' offset would overflow the sum, so each span starts from its own initial total. Those are computed for each block of columns when it is multiplied, in 0.2% of the
  time. Storing them would have changed the size of every saved operand.
- The largest code is an integer, so a column of equal magnitudes stays exact.
- Squares are taken after dividing by the largest magnitude. A rare token's column of the head's gradient is as small as 1e-22, and its squares would underflow.

| Words in a span | RMS of normal codes | Outcome |
|---|---|---|
| 128, a whole depth block | 11 | Not built: nearly twice the error of 7-bit codes |
| **32** | About 19, like 7-bit codes | The flushes take 1.3% of a round. |
| 16 | About 27 | Not built: twice the flushes |

**Result.** A byte unit and an int16 unit now take the same time in the profile, 13.3% each. The engine gained 1.105 in 7 alternating rounds on a busy Zen 4 that was restricted
to AVX2. **The estimate of 1.25 was too high:** with a busy SMT sibling, the number of instructions counts, and not that of multiplications. 1622 has the final ratios.

**Cost.** The matrices' gradients of 150 steps of the reference model differ from float32's by 6.0 to 6.7%, against 3.0 to 3.2% before, and 4.7 to 5.0% with the 7-bit codes of
AMD's VNNI (0280). Scalars do not depend on them. The quality table's case of 2,000 small devices gave 49.44 (3.162) in one run, against 49.6 (3.14), and its gap of 0.56 is within the limit of 1.5.

**No gain:** `vpbroadcastd` instead of `vbroadcastss`, which mattered for pairs (1431), changed the AVX2 loops by less than 0.5%.

**Tests.** `test_parallel_columns_do_not_overflow` and `test_product_of_rows_does_not_saturate_if_all_rotated_values_have_the_same_magnitude` reach the bound, at each instruction level.
