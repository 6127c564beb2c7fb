# A pair in every three words, and fewer passes over memory

**Problem.** The engine was 1.68 to 1.71 times as fast as 0.3.1, against a target of 1.75 (1881). The integer products take three quarters of a round.

**Method.** A Zen 5 core of these hosts has three speeds, which depend on its other hyperthread: about 0.55, 0.40 and 0.30 TOP/s in int16. Trials of 3 ms ran in random order, and were then sorted by speed, because
a loop can win at one speed and lose at another. Whole engines ran together on one core (`experiments/precision/engine_ratio.py --concurrent`), with a sampling profiler for each kernel's time.

## The loop

With one pair in four words, the multipliers are the limit on an idle core. With one in three, the adders are as busy as they are, but a busy core has no time for the extra instructions.
A plain word can be a memory operand, which saves its broadcast and costs a second load. 1881 tried that in every row. In every other row, the loads still fit.

| Bare loop, 11 x 2 unless stated (`int16_loops.py` has the patterns) | Idle | Shared | Crowded |
|---|---|---|---|
| FP, as before | 1 | 1 | 1 |
| FP, both plain words from memory | 0.89 | 0.88 | |
| F | 1.08 to 1.10 | 0.98 | |
| F, every plain word from memory | 0.98 | 0.98 | 1.00 |
| **H: F, from memory in every other row** | 1.09 to 1.10 | 1.00 | 1.03 |
| The same, with the left rows interleaved by word | 1.11 | 1.02 | 1.04 |
| Five pairs in 16 words, unrolled | 1.06 | 0.93 to 0.96 | 1.00 |
| 5 x 4, WP | 1.04 | 0.96 | |

Three words do not divide a span of 64, so a run starts with its plain word, and any words after the last whole run are plain. The difference has one sum, so the weights have totals for both patterns.
A memory operand of `vpdpbusd` must be the signed one, so the offsets of INT7 moved to the right operand. Sums are exact, so no result changed.

**In the engine, that was first 4% slower.** LLVM recomputed every address, and divided by three, in each span. With addresses that only advance, it gained:

| Products, against the former ones | Idle | Shared | Crowded |
|---|---|---|---|
| Int16 | 1.05 to 1.06 | 0.98 to 1.02 | 1.00 to 1.03 |
| Bytes: input gradients | 1.06 | 1.00 to 1.01 | 1.01 to 1.02 |
| Weight gradients, 5 x 4 | 1.04 to 1.08 | 0.96 to 1.01 | 0.98 to 1.00 |
| AVX2 only, from the addresses alone: int16; bytes; weight gradients | 1.00 to 1.01 | 1.01; 1.03; 1.05 | 1.01; 1.01; 1.03 |

A whole round gained between 0 and 3.3%, depending on the host's load. Zen 4 gets the same runs without memory operands. Its multipliers are always the limit, so 1431's bare loops predict 2 to 5%; none was available.

**No gain, or a loss:** gradient blocks of 11 x 2 (0.94 on a shared core), one base register for all rows, a prefetch address without its own addition, a separate loop for the prefetching iterations,
two runs an iteration, and prefetches of the left rows, the weights or the next block's scales. **Wrong guess:** that four scalar instructions fewer would gain 3% on a shared core. Only vector instructions and prefetches count.

## Passes over memory

| Change alone | Gain of a round |
|---|---|
| The plus product streams each block to the deferred memory, and the difference's product adds it (1771) | 0.6 to 0.9% with deferral; 0 to 0.4% without |
| That addition as the microkernel's addend, where the depth is one block | 0.8% |
| Prefetching a gated MLP's second half | 0.5% of SmolLM2's |
| Decoding compressed rows with a constant group size | 0.1%; 0.3% of SmolLM2's |
| `vrangeps` for the largest magnitudes, and no prefetch of rows that are in the L2 cache | 0.15% |
| One sum of the passes for both norms of a parallel block | 0.3%, which the norms lost again |
| Strips of 8 and 64 rows by width; skipping unused instructions early; earlier prefetches in attention and in the columns' statistics | None; not kept |

The two removed passes took 3.2% of a round. **Wrong guess:** that fusing would save most of that. They were the first to read their rows from the L3 cache, and the next kernel now waits instead.
1771 expected the cold addends to stall the product, but the loop's prefetches of one row an iteration hide them.

## Upper bounds of what was not built

Each was timed without the work that would make its results right.

| Idea | Bound | What it would still need |
|---|---|---|
| No input gradients in the first block | 2.0% of a round | The norms' gradients from seven matrix tiles, which delays the vector tile, and another source of the linearized scalar |
| Strassen for the difference: seven products of half the size | 5 to 10% of those products, or 1.7% of a round | All additions, and a second packed copy of 1.75 times the size |
| Strassen for the byte products | 0 to 8% of the input gradients, or 0.5% of a round | The same, and codes of 6 bits |
| A faster Newton-Schulz | 0.25% of a member's round | |

## Against 4c1d67b

CPU time of a member's round without deferral, from `engine_ratio.py` on 4 threads of a Zen 5 at a load average of 25 to 137. Each of three runs has the median ratio of 7 or 9 alternating rounds.

| Model; instructions | Steps a round | Before this entry | Now, at fd7174eb | Target |
|---|---|---|---|---|
| Reference; VNNI | 256 | 1.65; 1.67; 1.68 | **1.70; 1.70; 1.72** | 1.75: missed |
| Reference; AVX2 only | 256 | 1.60; 1.68; 1.68 | **1.63; 1.73; 1.74** | 1.6 |
| SmolLM2-135M; VNNI | 72 | 1.65; 1.59; 1.56 | **1.54; 1.72; 1.57** | 1.6: missed in two runs |

A run's quartiles are up to 9% from its median, so only the concurrent runs resolve the changes. The earlier code also meets the AVX2 target here, although 1881 measured 1.48 to 1.56 for it.
The ratios with an idle machine were not measured.

`splittune bench --servers 1 --server-cores 8 --compare-stock --duration-seconds 6` alternated on an idle Zen 3 virtual machine of 32 cores, with AVX2 only:

| Commit | Steps/s | Over stock Transformers, which ran at 82 to 103 steps/s |
|---|---|---|
| 4c1d67b | 116; 116; 105 | 1.24; 1.46; 1.02 |
| f640529d | 228; 235; 230 | 2.78; 2.96; 2.49 |

The medians' ratio is **1.99**, against a target of 1.7. It was 1.67 on a noisier machine (1881), and the kernels explain only a few percent of the change. No Intel CPU was available.

**Errors.** The fused addition changes the last bits of the minus pass. On 3,000 steps each, the largest error and the RMS were 0.062 and 0.0020 on a new seed of generated notes, 0.039 and 0.0014 after
1,600 training steps, and 0.019 and 0.0025 with adapters on MaintNorm. With float16 uploads, they were 0.099 and 0.0035, 0.169 and 0.0058, and 0.037 and 0.0061.
