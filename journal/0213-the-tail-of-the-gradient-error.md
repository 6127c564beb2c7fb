# The tail of the gradient's error

**Problem.** The audit with seed 11 failed, because the int8 gradient of one 20-token step had a multiplicity of -0.19
([0190](0190-second-independent-check.md)).

**Which product?** None. A simulation of the forward rounding in PyTorch, on that run's weights and 600 of its steps of at most 24
tokens, gave these relative errors of block 2's MLP input:

| Forward products | Median | 99th percentile | Maximum |
|---|---|---|---|
| All int8 | 0.03 | 0.28 | 0.87 |
| Each head's key exact along its dominant query direction | 0.03 | 0.22 | 0.91 |
| The same for 4 directions | 0.03 | 0.16 | 0.82 |
| One direction, and exact MLPs | 0.02 | 0.15 | 0.69 |
| Exact keys | 0.02 | 0.12 | 0.85 |
| Exact attention inputs | 0.02 | 0.08 | 0.45 |
| All bf16, which takes 1.7 times as long | 0.01 | 0.05 | 0.36 |

**Which tensor?** The gradient of the attention scores in blocks 3 to 5. Their queries have norms of up to 1,200, almost all in one
direction per head, so the softmax is saturated and passes no gradient, except where two keys tie. There the keys' gradient is up to 10 times
that of all values, and it depends on differences of less than 1 between scores near 50,000. Every earlier rounding moves the tie, and so does noise of
0.2% in the weights (0190). More precision makes such steps rarer, but does not remove them.

| Clipping, in the same simulation | Maximum error | Distance from the unclipped gradient: median; maximum |
|---|---|---|
| Each key's gradient, at 2 or 0.7 times the values' | 0.76. The same scores also reach the input through the queries' large weights. | |
| Each query's score gradient, at a sensitivity of 16 | 0.07 | 0.01; 0.60 |
| **At 8** | 0.07 | 0.05; 0.71 |
| At 4 | 0.04 | 0.10; 0.77 |
| At 1 | 0.03 | 0.18; 0.81 |

The sensitivity is defined in `kernels/attention.py`. Its rows are for 24 steps, including the four worst. In block 2, whose queries are ordinary,
it stayed below 2. It depends on one token's head alone, and the forward pass does not see it, so scores keep their bits.

**This changes the gradient's definition.** The error below is against the clipped gradient. Against plain autograd, an ill-conditioned
step is as far off as before, but in the same way in every precision. The audit's model of the clipping changed accordingly.

## Result

`experiments/precision/gradient_tail.py`, with the limits of [0215](0215-tighter-gradient-limits.md): the real engine against the float32 one, and each step's
worst matrix. A cell has the median, the 99th percentile, the maximum, and the number of steps above 0.5.

| Back and steps | Matrices | Error before | After | Slope's distance from 1, before | After |
|---|---|---|---|---|---|
| Pythia, the audit's, 691 | Queries and keys | 0.45; 3.4; 7.9; 301 | 0.34; 1.9; 3.6; 195 | 0.32; 3.0; 5.9; 197 | 0.21; 1.4; 2.8; 89 |
| | Others | 0.07; 0.45; 1.86; 7 | 0.06; 0.14; 0.35; 0 | 0.01; 0.24; 1.47; 5 | 0.01; 0.06; 0.20; 0 |
| Pythia, Banking77, 1,000 | Queries and keys | 0.51; 3.0; 7.3; 518 | 0.36; 1.4; 4.1; 249 | 0.26; 1.7; 6.8; 180 | 0.13; 0.67; 1.9; 33 |
| | Others | 0.17; 0.60; 1.68; 19 | 0.11; 0.28; 0.57; 1 | 0.03; 0.31; 0.72; 4 | 0.02; 0.10; 0.42; 0 |
| SmolLM2, Banking77, 400 | Queries and keys | 0.09; 0.17; 0.41; 0 | The same | 0.03; 0.10; 0.22; 0 | The same |
| | Others | 0.13; 0.18; 0.32; 0 | The same | 0.03; 0.09; 0.13; 0 | The same |

The failed member's three steps now have multiplicities from 0.88 to 1.00. One step's gradient of the saturated heads' own query and key
weights remains mostly noise.

Held-out accuracy and loss, from `experiments/precision/product_precision.py train`. Seed 0 of MaintNorm and Banking77 had a limit factor of 1.5, not 2.

| Pythia-70m unless stated | Before | After |
|---|---|---|
| MaintNorm, 0.32M tokens | 51.36 (2.717) | 51.45 (2.726) |
| MaintNorm, 0.26M tokens, seed 1 | 51.20 (2.622) | 51.25 (2.623) |
| Banking77, 0.32M tokens | 50.13 (2.193) | 50.24 (2.189) |
| Banking77, 0.32M tokens, seed 1 | 50.01 (2.190) | 50.09 (2.185) |
| GCIDE, 1.2M tokens | 41.15 (2.964) | 41.34 (2.960) |
| SmolLM2-135M, Banking77, 0.06M tokens | 48.23 (2.215) | 48.21 (2.213) |

The gradient at the cut is clipped too. Its rank agreement with 300 scalars went from 0.984, 0.984 and 0.975 to 0.982, 0.966 and 0.983, on the base
back and two trained ones. With `uses_midpoint_gradient` the scalar comes from that gradient, so the scores are not clipped there.

**Cost.** Rounds of 300 steps on 8 AVX2 cores took a median of 1,084 ms before (1,042 to 1,188) and 1,059 ms after (1,029 to 1,165), in five
alternations. The second commit also has the limits of 0215 and the element types. VNNI was not timed.
