# The engine against 0.2.0

**Problem.** The goal was 1.35 times the tokens a core-second of d1fa1db, and 75% of the instruction limit. **The engine reaches about 1.16 times.**

## Result

Commit 65b883f, on rounds of 330 steps of the reference model. Each figure is one run's median.

| Alternating | d1fa1db | New | Ratio of the rates |
|---|---|---|---|
| 6 virtual Zen 5 cores of a saturated machine: CPU µs a token | 292; 276; 276 | 244; 235; 239 | 1.16; 1.20; 1.14, as medians of 10 pairs |
| 8 cores of an otherwise idle AMD EPYC machine with only AVX2: `compute_ms` of `benchmarks/engine/rate.py` | 1,177; 1,278; 1,123 | 1,218; 1,201; 1,119 | 0.98, within the noise |

With AVX2, the float32 queries and keys of [0350](0350-precise-queries-keys-and-start-token.md) probably cancel the other gains. On Zen 5, 0350 to 0352
together gave 1.00 to 1.02 times 8a26700: they bought precision, not speed.

Counting the dense products' 117 million operations a token, 239 µs is 0.49 TOP/s a core. That is 68 to 76% of the plain loop's rates in
[0280](0280-fewer-multiplications.md), which were not measured again beside these runs.

## A method for small gains

Alternating rounds vary by 10% on a shared machine, and once showed 15ba759 as 8% slower than its parent. Running all variants at once, with one thread each on
the same core, exposes them to the same neighbours. The ratios of their CPU times then have quartiles within about 0.5%. The gains in 0350 to 0352 were
measured that way.

## Profile

Shares of `perf` samples before [0352](0352-sampled-head-gradients.md):

| Forward and input-gradient products | Weight gradients | bfloat16 queries and keys | Rounding and packing | Activation, norms and loss | Attention |
|---|---|---|---|---|---|
| 52.5% | 19.0% | 5.3% | 7.3% | 5.8% | 5.3% |

The large buffers are already in huge pages. Concatenating and partitioning a round's steps takes 11 ms under `cProfile`. The optimizer takes about 15 ms
of CPU time for a tile at 87,000 tokens a round, mostly in Muon's products. Neither was changed.

## Tried without gain

All variants give the same bits. Two runs each.

| Variant | Ratio of the rates |
|---|---|
| The next panel is prefetched only into the L2 cache | 0.996; 0.995 |
| A block prefetches the next block's first words and scales | 0.990; 0.994 |
| No prefetch of a product's outputs | 0.997; 1.001 |
| 16 words an iteration, with prefetches along the left rows | 0.980; 0.978 |
| 4 words an iteration, and row-wise kernels on strips of 4 rows | 0.997; 0.999 |

Untried: halving a panel's depth, so that two SMT threads' panels fit the L1 cache together.
