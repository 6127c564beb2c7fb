# Compressing gradients

**Problem.** int8 gradients are two thirds of a round's traffic, and plain int4 costs accuracy (0241). An encoding must be deterministic and keep no state.

**Method.** The float32 gradients of 24 members in round 31 of GCIDE on Pythia-70m, for 8 block tiles and 2 head tiles. Each member's gradient is encoded,
and the sum goes through Muon with blocks of 128 rows. Cells are the mean squared error of that direction, relative to the exact one's squared norm. Omitting one
member's steps gives 0.06 and 0.04.

| Encoding | Bits | Block tiles | Head tiles |
|---|---|---|---|
| int8 with row scales, as in 0.2.0 | 8.1 | 0.17 | 0.02 |
| int4 with row scales | 4.1 | 0.79 | 1.08 |
| int4 in groups of 64 | 4.3 | 0.54 | 0.92 |
| int4 with row and column scales | 4.1 | 0.37 | 0.48 |
| That, clipped | 4.1 | 0.33 | 0.46 |
| That, after removing rank 1 | 4.1 | 0.31 | 0.04 |
| Rank 4 | 4.3 | 0.23 | 0.03 |
| Rank 8 | 4.6 | 0.06 | 0.02 |
| Rank 16 | 5.1 | 0.03 | 0.01 |
| Rank 16 from sampled rows, without subspace iteration | 5.1 | 0.07 | 0.03 |
| Rank 16 with int8 factors instead of bfloat16 (8 members) | 4.6 | 0.05 | 0.02 |
| **Rank 16 and 6 levels** (production kernels) | **3.8** | **0.12** | **0.07** |
| Rank 16 and 4 levels (production kernels) | 3.1 | 0.22 | 0.13 |

Five to eight directions hold nearly all of a tile's norm, and set every scale, but Muon gives the other 500 the same weight. The mean of int8 hides one
tile whose direction it destroys (1.16); in most tiles it is more accurate than 6 levels, which have 0.08 to 0.16 in every block tile.

**Decision.** Rank 16 in bfloat16, from one pass of subspace iteration, and a residual of 6 levels, three to a byte, rounded to the nearest. On Banking77 with
one member, int8 gradients gave a loss of 2.268, and these 2.269. On GCIDE with 8 members, they gave 3.124 and 3.128, at equal accuracy.

| One tile of 512 x 512, one core of a busy machine | int8 | Compressed |
|---|---|---|
| Encode | 0.09 ms | 0.40 ms |
| Sum 24 | 1.0 ms | 3.0 ms |

**Wrong guess.** The width was expected to follow the member count. With 3 members instead of 24, rank 16 and 8 levels gave 0.09 instead of 0.07: the signal that
remains after the dominant directions is mostly each member's own sampling noise, so the relative error hardly averages out. For the same reason the members' errors
are already independent, and stochastic rounding, which doubles their variance, was not tried. Neither was a Hadamard rotation, which does not change the singular values.
