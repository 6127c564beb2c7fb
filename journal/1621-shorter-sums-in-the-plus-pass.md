# Shorter sums in the plus pass

**Problem.** With the float16 uploads of 0.3.1, the int16 products raised the scalars' errors above the bounds of 0.25 and 0.008 standard deviations (1432).

**Method.** Autograd gives the scalar's gradient for each product's outputs, and with the codes' scales the expected variance from each operand's rounding. That has no sampling noise.
A single run does: steps share the weights' rounding errors, so two equally exact recipes differed by 25% in RMS on 3,000 steps.

| Variance in units of 1e-6: plus inputs; differences; weights | 60 ordinary steps | The 40 worst of 3,000 (seed 6), as their share of all |
|---|---|---|
| Sums of 512 values, as in 1432 | 2.1; 0.2; 1.7 | 11.9; 0.0; 11.7 |
| The same, with each key exact along its head's mean query | 0.5; 0.2; 0.6 | 11.5; 0.0; 11.6 |
| Sums of 256 | 1.2; 0.3; 0.9 | 6.7; 0.1; 6.8 |
| Sums of 256, with centers and factors from real notes | | 4.8; 0.1; 4.8 |
| **Sums of 128** | 0.7; 0.7; 0.6 | 4.1; 0.1; 4.7 |

**Wrong guess: the keys.** They cause 70% of an ordinary step's variance, all along one direction in each head, so that was built first
(`experiments/precision/exact_key_directions.patch`, 0.8% of a round). It does nothing for the worst steps. In those, one token's gradient is 30 times the usual in one pass only,
from the last block's MLP down, so the plus pass's errors do not cancel, and every product contributes alike.

**Design.** The norm's bound applies to a sum, so a quarter of the depth doubles both operands' codes. The plus pass converts its totals to float32 after each 128 values. The difference
needs little precision, so it keeps one sum for 512 values, with codes of half the size (`INT15`). Both passes share the weights.

| Real kernels: largest; RMS | Seed 6, `int14_10` | Seed 6, float16 | Trained, `int14_10` | Trained, float16 | Time of the int16 products |
|---|---|---|---|---|---|
| Float32 products | 0.04; 0.0021 | 0.15; 0.0068 | 0.01; 0.0017 | 0.27; 0.0092 | |
| Sums of 512 | 0.12; 0.0055 | 0.22; 0.0090 | 0.03; 0.0028 | 0.27; 0.0094 | 1 |
| Exact key directions | 0.15; 0.0062 | 0.24; 0.0092 | 0.09; 0.0027 | 0.26; 0.0095 | 1.015 |
| Sums of 256 | 0.15; 0.0054 | 0.15; 0.0085 | 0.02; 0.0022 | 0.26; 0.0095 | 1.025 |
| **Sums of 128** | 0.11; 0.0042 | 0.18; 0.0075 | 0.03; 0.0023 | 0.27; 0.0091 | 1.03 to 1.045 |

**Result.** On 16,600 steps with `int14_10`, the largest error is 0.12 and each sample's RMS at most 0.0044, against 0.16 and 0.0059 before. `docs/guarantees.md` has the samples.

**With float16 uploads, the bounds are still missed.** Float32 products exceed one of them in four of the seven samples, because the device has discarded those bits. The int16 products
do in three. The worst is a held-out seed, with 0.31 and 0.0113, against 0.22 and 0.0091 in float32 and 0.23 and 0.0089 before: there the two roundings have the same sign in
the worst steps. By the variances, the products add about 10% to float16's RMS, instead of 15 to 25%. To add nothing, those steps would need a second packed copy of the weights and
twice the time. That was not built.

**The spills.** LLVM does not align the stack for spilled vectors, so the sums of earlier spans crossed cache lines. An aligned buffer cut the spans' cost by a quarter.

## A cheaper head, not built

In bytes, the head's two forward products would save 3.4% of a round, less about 1% for exact products with the label and each likely token. A simulation on 100 steps gave these RMS errors,
which would add to the others. Float16 uploads leave no room for them.

| Exact above a probability of | Base model: exact products a token; difference only; both passes | Trained |
|---|---|---|
| The label alone | 1; 0.0083; 0.0178 | 1; 0.0109; 0.0151 |
| 1/64 | 9.5; 0.0019; 0.0041 | 3.5; 0.0014; 0.0034 |
| 1/256 | 34; 0.0010; 0.0027 | 9.7; 0.0006; 0.0012 |

**Test.** `test_error_of_normal_operands_is_that_of_12_bit_codes`.
