# Prefetches without bursts

**Problem.** The products took 83% of a round. In the engine they ran 9% slower than their bare loop (1431), and earlier attempts had found no gain within a noise of 5%.

**Method.** One process compiles several copies of the product kernels, and times them in random order on a microbatch's real shapes, with weights from main memory. 150 trials of
3 ms in thread time resolve 0.5%, even on an overloaded Zen 4.

| Int16 product with 2,048 outputs | TOP/s |
|---|---|
| The bare loop | 0.298 |
| As in the engine | 0.272 |
| With weights that stay in the cache | 0.277 |
| With all rows of the outputs at one address | 0.309 |

**Cause.** Streaming the weights is nearly free, but the outputs cost 12%, although each block prefetched them 3,500 cycles ahead. It issued its 20 to 40 prefetches at once. They miss the
L2 cache, so they probably held every miss buffer while the loop's own loads waited. The machine has no performance counters to confirm that.

| Speed against the burst | Int16: wide; deep | Bytes: wide; deep | Weight gradient |
|---|---|---|---|
| A second burst near the end of the depth loop | 1.01; 1.00 | 1.02; 1.00 | |
| Only that burst | 0.91; 0.98 | 0.91; 0.95 | |
| **One row in each of the first iterations** | 1.10; 1.06 | 1.16; 1.03 | 1.03 |
| The same for the next block's rows | 1.08; 1.04 | 1.11; 1.03 | |
| The same, only into the L2 cache | 1.02; 1.03 | 1.07; 1.01 | |

| Further changes, each alone | Gain of the products that it affects |
|---|---|
| **Each run prefetches the next line of two left rows** | 1 to 2% |
| **Iterations of 16 words for bytes too** | 1 to 2% |
| **A pair and one plain word in a run, which frees two registers for an 11th row** | 0.7%; 1.8% for bytes |
| **Attention prefetches the next head while it mixes rows,** instead of 120 to 180 lines at once | 7 to 17% of attention |
| `prefetchw`; the next block's scales; 8 or 12 rows; more pairs; gradient strips of 128 or 512 rows | None, or a loss |
| Blocks of 5 x 4 registers whose columns are shuffled copies of two loads, for fewer broadcasts | 0.94 to 0.98 in the bare loop |
| Microbatches of 96, 144, 256 or 384 tokens | Within the engine's noise of 5%. At 256, the weight gradients take 6% less. |

With AVX2, a block has only 12 lines to prefetch, and the changes together are within 1% of the burst.

Rounding whole depth blocks to int16 with a constant width, and so without a branch for each load, made that kernel 1.2 to 1.3 times as fast, or 0.4% of a round.

## Result

CPU time for each token against 4c1d67b, in alternating rounds on 2 or 3 threads of an overloaded Zen 4: the median ratio and its quartiles. It includes the cost of 1621.

| Model; instructions | Tokens; rounds | Before 1620 | Now | Target |
|---|---|---|---|---|
| Reference; VNNI | 8,009; 9 | 1.68 (1.58 to 1.71) | 1.78 (1.69 to 1.79) | 1.75, then 2 |
| The same, later | 8,009; 11 | 1.72 (1.69 to 1.78) | 1.74 (1.60 to 1.79) | |
| Reference; AVX2 only | 4,066; 11 | 1.36 (1.30 to 1.46) | **1.54** (1.38 to 1.62) | 1.6 |
| The same, later | 4,066; 15 | | 1.60 (1.52 to 1.64) | |
| Pythia-1.4b's shapes, two blocks and 4,096 tokens of vocabulary; VNNI | 2,416; 5 | | 1.84 (1.77 to 1.87) | 1.6 |

With VNNI, the median times fell by 4 and 3%, which is near the noise. The earlier code had 1.72 to 1.83 and 1.47 on a quieter machine (1432). No Zen 5 was measured.

**Compile time.** The unrolled loops took about 50 s more to compile for SSE2, which emulates them and never calls them. That made a test of a mixed pool time out, so they are not unrolled there.

**What remains.** The depth loops take 75% of a round, their prologues, spans and epilogues 9%, rounding and packing 6%, attention 4%, and the other kernels 6%. With all operands in the L1 cache, the bare
loop is only 6% faster. So a large gain needs fewer multiplications, and both Strassen and a head in bytes would spend precision that 1621 has just bought.
