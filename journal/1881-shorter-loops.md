# Shorter innermost loops, and where a step's time remains

**Problem.** The loops were tuned on Zen 4 (1431, 1622), but the fastest pools run on Zen 5, which has twice the multipliers for about the same instruction rate.

**Method.** These hosts change speed by a factor of two within a second, as a core's other hyperthread starts and stops. So loops were compared in random order in trials of 2 to 5 ms, and whole
engines ran *at the same time on one core*, each in its own process, which resolves 0.5% of CPU time. Alternating rounds resolved only 5%.

## Zen 5

With an idle sibling, a plain loop reaches 0.39 TOP/s in int16 and one with pairs 0.58. With a busy one, a thread gets at most about 4 instructions a cycle, and the pairs' additions cost what
their multiplications save: both reach 0.35 to 0.40. So the number of instructions counts too. Patterns are those of 1431.

| The engine's products, against 11 x 2 with 16 words an iteration | Int16: wide; deep | Bytes: wide; deep |
|---|---|---|
| FP instead of FFFFFP | 1.03; 1.02 | |
| The same with 8 words, and no prefetches of the left rows | 1.06; 1.04 | 1.03; 1.02 |
| **The same with 4 words** | 1.04 to 1.07; 1.05 to 1.07 | 1.03; 1.03 to 1.04 |
| 5 x 4, WPP | 1.02 to 1.06; 1.05 to 1.06 | 1.05 to 1.06; 1.06 to 1.07 |

A member's round gained 2.6 to 3.1%. Blocks of 5 x 4 for bytes alone would add 0.3%, for a second panel layout. Zen 4 keeps its loops, because none was available. Sums are exact, so the pattern changes no bit.

**No gain, or a loss:** broadcasts as memory operands (0.94), one pair in 8 words (0.92), `vbroadcastss`, 12 rows, loading the broadcasts a row ahead, prefetches into the L2 cache or of
the next block's rows, one pass or half of the rows at a time, gradient blocks of 11 x 2 (0.95) or 4 x 4, strips of 4 or 8 rows for the row-wise kernels, and microbatches of 132, 256 or 384 tokens (0.998, 0.994, 0.986).

**Wrong guess:** that the loops wait for the L2 cache. With all operands in the L1 cache, they were 1.5% faster.

## Zen 3, AVX2

In the bare loop (`experiments/precision/avx2_loops.py`), 4 words an iteration were 4 to 9% faster than 16. In the engine's products, 4 and **8** words gained 1 to 2%.
Columns as memory operands (3 x 4 registers), Winograd's pairs and integer broadcasts added nothing.

## A partial depth block

SmolLM2's width of 576 is a depth block and 64 values. Those had their own sweep over the outputs, which fetched them from the L3 cache again for an eighth of the work. Multiplying them
with each panel of the block before made a product of 576 x 3,072 11% faster, and SmolLM2's round 2.6%. Other shapes are within 1.5%, and the bits are the same.

## Against 4c1d67b

CPU time of a member's whole round, with its share of the optimizer, on 4 threads of a Zen 5 whose other cores were overloaded. Each of three runs has the median ratio of 7 or 9 alternating rounds.

| Model; instructions | Tokens | Ratios | Target |
|---|---|---|---|
| Reference; VNNI | 8,761 | **1.71; 1.70; 1.68** | 1.75, then 2 |
| Reference; AVX2 only | 8,761 | **1.56; 1.48; 1.55** | 1.6 |
| SmolLM2-135M; VNNI, before the last change | 2,357 | 1.53; 1.51; 1.54 | |
| The same, at b4d06fa7 | 2,357 | **1.56; 1.48; 1.65** | 1.6 |

The ratio is lower than Zen 4's 1.74 to 1.78 (1622), probably because a busy sibling slows the pairs but hardly the float32 loop. Single rounds ranged from 1.29 to 1.99 with VNNI.
The first three rows are of e771290f. At b4d06fa7, the reference model's round takes 1.1% longer, probably because the minus pass's sum with the plus pass became its own instruction (1771).

`splittune bench --servers 1 --server-cores 8 --compare-stock --duration-seconds 6` alternated on an idle Zen 3 virtual machine of 32 cores with AVX2 only, whose host was shared:

| Commit | Steps/s | Over stock Transformers, which ran at 67 to 101 steps/s |
|---|---|---|
| 4c1d67b | 135; 103; 121 | 1.64; 1.23; 1.19 |
| e771290f | 201; 170; 212 | 2.22; 2.44; 3.28 |

The medians' ratio is **1.67**, against a target of 1.7, and the pairs' are 1.49, 1.66 and 1.75. The target of 2.2 times stock is met. No Intel CPU was available.

## What remains

A member of 24 on Zen 5, with 8,761 tokens a round: 2.6 to 2.8 s of CPU time.

| Part | Share | Against its limit |
|---|---|---|
| Int16 products: depth loops; spans and stores | 49%; 4% | At the bare loop's rate |
| Byte products: input gradients; weight gradients | 13%; 14% | About 1.0 and 0.95 times twice that rate |
| Rounding and packing operands | 5.6% | 12 cycles a vector, for about 20 instructions |
| Attention | 3.5% | |
| Activations, norms, losses, clipping and decoding | 5% | |
| Reducing 2.4 tiles from 24 gradients each | 1.6% | 18 ms a tile, of which Newton-Schulz takes 10, at two thirds of the bfloat16 limit |
| Repacking; compressing gradients; the commit | 0.7%; 0.7%; 0.3% | 0.4, 0.3 and 0.15 ms a tile |

So an update is packed 0.4 ms after a thread takes it, and the time from the last pass to the last gradient is that of the weight gradients' products. Blocks of 4 x 64 made the low-rank products
of the compression and the reduction 1.7 times as fast, or 0.3% of a round.

| Not built | Gain | Why |
|---|---|---|
| Computing equal leading tokens of a step's notes once | 0.1% of the rows for the load generator, 0.3% for MaintNorm and 0.5% for Banking77 | Only one generated picker's own notes share more: 7%. About half of those rows differ in their uploaded bits. |
| Skipping the first block's input gradients | Under 2%, calculated | Its norms' gradients and the linearized scalar need them. The vector tile, which a round needs first, would have to wait for seven matrix tiles. |
| One level of Strassen in int16 | 4 to 5%, calculated | Sums of four codes leave 14 bits, which undoes 1621, and the forward weights take 1.75 times the memory. |
| A head in bytes, with exact products for likely tokens (1621) | Under 2%, calculated | Each exact product reads 256 cache lines of a packed column. |
