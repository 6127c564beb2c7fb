# The innermost loop of int16 products

**Question, written before the run.** Which block shape and which share of Winograd's pairs is fastest on the main job's servers? They are Zen 5 with busy SMT
siblings, and the development machine is Zen 4, which has half the multipliers for the same caches. Three machines of 8 cores show the spread between hosts.

**Those three were Zen 4 too,** so the question is open for Zen 5. Their ratios agreed with the development machine's, within a noise of 10%.

**Method.** `experiments/precision/int16_loops.py` times assembly loops on 360 rows and 512 x 512 weights. P is a plain word and W a pair by Winograd's identity (0280). F is WP and G is WPP,
interleaved within each row. The table has medians of 960 trials of 2 ms on 8 threads of a busy Zen 4, which were far steadier than the script's longer trials.

| Rows x registers; pattern | Against 6 x 4, P, at 0.215 TOP/s a core |
|---|---|
| 12 x 2, P | 0.97 |
| 5 x 4, WPP, the former loop of 7-bit codes; WP | 1.18; 1.20 |
| The same, with parts of 64 words that stay in the L1 cache | 1.12; 1.13 |
| 4 x 4, F; 6 x 3, F | 1.19; 1.24 |
| 10 x 2, G, **now used for 7-bit codes** | 1.24 |
| **10 x 2, FFFFG,** which divides 16 words | **1.26** |
| 10 x 2, F; 11 x 2, F | 1.28; 1.31 |
| 10 x 2, F, without any load | 1.51 |
| 10 x 2, F, with `vbroadcastss` instead of `vpbroadcastd` | 0.86 |
| 5 x 4, WP, likewise; 6 x 4, P, likewise | 1.08; 1.00 |

Narrow blocks read half as many bytes of weights from the L2 cache, so integer weights are now packed in panels of two registers. Two codes' sum must fit an int16, which limits
codes to 15 bits. The norm's bound keeps most of them below that anyway.

**The broadcast.** The first engine was only 1.40 to 1.44 times as fast as 0.3.1, although its loop was the intended one. LLVM cannot see into inline assembly, so it broadcast with
`vbroadcastss`, and on Zen 4 that slows the integer additions which read it. **Wrong guess:** that busy siblings limited the instruction rate. The integer broadcast alone raised the
ratio to 1.75 to 1.83. The loops of 7-bit codes had the same fault.

**No gain in the engine,** within the noise of 5%: 11 rows, prefetching the left rows, and blocks of 8 x 2 for the weight gradients.
