# 7-bit codes for the minus pass's differences

**Problem.** [0350](0350-precise-queries-keys-and-start-token.md) cost 4% of the engine's rate, and the budget was about 2%.

**Change** (15ba759). The products of `minus - plus` use Winograd's loop of [0280](0280-fewer-multiplications.md). Each panel of weights is halved just
before its use, which takes 0.6% of the time and no memory. Only AMD CPUs with AVX-512 VNNI do this.

**Gain alone:** 1.03 times in rounds of 10,900 tokens at 200 µs a token. Both changes together then cost 1.0%. They cost 2.9% in rounds of 4,100 tokens
on a busier machine, at 260 µs a token.

Correlation with float64, on the samples of 0350:

| Differences in 7 bits | Pythia, Banking77 | GCIDE | Generated notes | SmolLM2, Banking77 |
|---|---|---|---|---|
| In no layer | 0.997 | 0.997 | 0.991 | 0.992 |
| In the head | 0.997 | 0.997 | 0.992 | |
| In all but the attention input | 0.996 | 0.996 | 0.988 | |
| In all layers | 0.993 | 0.994 | 0.974 | 0.990 |

**Wrong guess:** that nothing amplifies the difference's errors. In the last row, one step of the generated notes has 82% of the squared error, and
the sample misses the target of 0.98. The third row takes about 1% more time than the last, and changes no loss and no gradient.

**Decision.** The third row is the default. The last row was the default at first, because the comparison came after the arithmetic had been fixed for
the quality table.
