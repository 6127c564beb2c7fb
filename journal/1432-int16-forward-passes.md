# Int16 forward passes

**Problem.** Float32 forward products were 8 of a step's 10 units, and already ran near their instruction limit (1300). A simulation found that int16 is as exact, for 6 units (1301).

**Design.** Each 512 values of a row, and of a column of weights, are scaled to an L2 norm of at most 46,320, so no int32 sum can overflow. The products share the loops of the byte
products (1431). Each input has a center, whose product with the weights is added in float32, and a factor. Both are calibrated once, on the base model and random tokens.

## Errors

The table isolates the products: errors against the float32 engine on the same float16 uploads, in standard deviations of the scalars, as largest; RMS.

| Factors | Generated notes, seed 4 | Seed 6 | Seed 7, trained weights | SmolLM2, Banking77 |
|---|---|---|---|---|
| None, as in 1301 | 0.129; 0.0062 | 0.163; 0.0075 | 0.120; 0.0036 | 0.035; 0.0058 |
| **Square root of the weights' norm over the input's size** | 0.051; 0.0024 | 0.092; 0.0045 | 0.160; 0.0045 | 0.015; 0.0020 |

There are 2,000 steps in each cell, and 200 for SmolLM2. The factors lowered every sample's median error by 36 to 61%. One ill-conditioned step dominates the trained sample.

Against float64 on unrounded passes, with the new uploads (1500), 11,600 steps had a largest error of 0.15, and an RMS of 0.002 to 0.006 in each sample. The targets were 0.25 and 0.008.
`docs/guarantees.md` has each sample. Float32 products on float16 uploads had 0.21, and 0.005 to 0.026.

**With float16 uploads, the two errors add:** 0.27 in the worst sample, and an RMS of up to 0.009 on the reference model, against 0.21 and 0.008 before. So a device of 0.3.1 gets slightly
less exact scalars until it is upgraded. Blocks of 256 values in the attention's input, or keys relative to a note's first, might close that gap; neither was tried.

The unit tests' bounds for default scalars rose from 0.01% to 0.5% of the median scalar, and from 0.00002 to 0.001 for swapped passes. Both were float32's.

## Speed

CPU time of the engine for each token, in alternating rounds against 4c1d67b on 8 threads of a shared Zen 4. Ratios are medians, with quartiles.

| Model; instructions | Tokens a round | Ratio | Target |
|---|---|---|---|
| Reference; VNNI | 9,171 | 1.83 (1.64 to 1.88) in 11 rounds; 1.72 (1.62 to 1.78) in 9, beside other load | 1.75 |
| SmolLM2-135M; VNNI | 1,781 | 1.64 (1.56 to 1.68) | 1.6 |
| Reference; AVX2 only, on the same CPU | 9,171 | **1.47** (1.43 to 1.48) | 1.6 |

In a pool of Zen 5 servers, a step took 9.6 to 9.9 ms (1433), against a target of 9. Pythia-1.4b's shapes were not measured.

`splittune bench --servers 1 --server-cores 8 --compare-stock` ran alternately on an idle machine with AVX2 only. 4c1d67b held 97.7, 105.3 and 129.5 steps/s, and b2cf0095 held 219.0, 175.3 and
220.7. The machine was noisy: stock Transformers ran at 64 to 98 steps/s.

| Change alone | Gain |
|---|---|
| Deleting the row sampling, and rounding 7-bit weights directly (1430) | 1.01, within the noise |
| Int16 with pairs | 1.40 to 1.44 |
| Integer broadcasts (1431) | About 1.25 |

Before the last change, the int16 loops took 51% of the time, the byte loops 23%, their prologues and epilogues 7%, and rounding to int16 1.6%.

## Untried, with estimates

| Idea | Estimate |
|---|---|
| Without VNNI, a byte product takes two multiplying instructions, so it is hardly faster than int16. Codes scaled by the L2 norm of 32 or 64 values could be summed in int16, with one. | 1.25x with AVX2 |
| One level of Strassen, with the plus rows and the differences as the two halves. It costs a bit, and 1.75 times the left operand's cache. | 4% |
| The head in bytes, with exact products for the label and each likely token | 2.3% for each pass |
| The norms at the cut can get their gradients from the weights' gradients: `sum(W * (dW - db * bias)) / weight` over each column. That saves the first block's input gradients. | 1.7% |
| Earlier prefetches of a block's outputs and scales | 2 to 3% |
