# Winograd's inner product, with 7-bit codes

**Problem.** The engine computed at 60 to 64% of the `vpdpbusd` limit, and the goal was 1.35 times as many tokens a second. Products took 74% of
the time, and their inner loop was within a fifth of the limit. So the limit itself had to move.

**Idea.** A Zen core has four vector pipes, of which two multiply. Winograd's identity of 1968 replaces two multiplications with one and two
additions: `(a0 + b1)(a1 + b0) = a0 b0 + a1 b1 + a0 a1 + b0 b1`. The last two terms depend on one operand each, so they are computed once, when it is
rounded. The sums must fit a byte, which costs both operands one bit. The arithmetic is exact, so a score still depends on its own step alone.

## The loop alone

Assembly loops on operands in the L1 cache, in TOP/s on one virtual Zen 5 core. W is a pair of words and P a plain word. The block has 64 columns.

| Rows, words of an iteration | Idle SMT sibling | Busy sibling | Three servers, 8 threads at once |
|---|---|---|---|
| 6, P (the old loop) | 0.72 | 0.65 | 0.80; 0.66; 0.43 |
| 5, W | 0.91 | 0.60 to 0.65 | |
| 5, WP | 0.95 | 0.67 to 0.71 | 1.12; 0.88; 0.50 |
| **5, WPP** | 0.95 | 0.71 to 0.73 | 1.06; 0.86; 0.49 |
| 4, WPP | 0.95 | 0.68 to 0.72 | |

**Wrong guess:** that the pipes were the limit, which promised 1.5 times for WP. Most hosts run another thread on each core, and a thread then gets
about 3.5 instructions a cycle, whatever they are. WPP has the fewest instructions that still use the adders, and its four words divide a vector.
WPPP and WPPPP were within 2% with a busy sibling and slower without. Broadcasts as memory operands were 7 to 17% slower.

One level of Strassen needs the same bit. By the instruction count it would gain 8% with either kind of sibling, so it was not built.

## Which products

Scalars' correlation with the float32 engine, on base models with float16 uploads: 400 steps, or 200 for SmolLM2. In parentheses is the relative
error of the MLP input's gradient.

| 7 bits in | Pythia-70m, generated notes | GCIDE | Banking77 | SmolLM2-135M, Banking77 |
|---|---|---|---|---|
| No product | 0.997 (4.0%) | 0.991 (4.4%) | 0.991 (3.5%) | 0.985 (9.1%) |
| **Both gradient products** | 0.997 (5.9%) | 0.991 (5.7%) | 0.991 (5.2%) | 0.985 (10.5%) |
| Also the forward MLP | 0.996 (7.1%) | 0.990 (6.5%) | 0.987 (6.0%) | 0.961 (12%) |
| All but the forward attention input | 0.995 (8.0%) | 0.990 (7.0%) | 0.988 (6.2%) | 0.962 (17%) |
| All | 0.985 (8.0%) | 0.971 (7.8%) | 0.957 (7.9%) | 0.656 (17%) |

The third row was the default at first. `experiments/precision/front_fidelity.py` gave it 0.981 on GCIDE and 0.988 on Banking77, and gives the second row
0.985 and 0.987. The audit's result below ended it.

| `experiments/precision/product_precision.py train` on GCIDE, one seed: accuracy (loss) | 0.5M tokens | 1M | 1.5M | 2M |
|---|---|---|---|---|
| 8 bits | 37.81 (3.265) | 40.16 (3.083) | 41.39 (2.988) | 42.13 (2.927) |
| 7 bits in the gradients and the forward MLP | 37.96 (3.265) | 40.12 (3.086) | 41.43 (2.992) | 42.20 (2.932) |

The loss is 0.005 higher, which one seed cannot separate from noise, though it grew at each reading.

**Gain alone,** with the forward MLP: 1.08 times, in 24 and 30 alternating rounds against `precision = "int8"`, which keeps 8 bits. Siblings were mostly
busy. The gradients' products are 64% of those operations, so the default should gain about 1.05 times.

## Ill-conditioned steps

The audit's scalars correlated 0.948 with float32, because of two steps of one round, after an overload of repeated payloads. That round's 27 steps gave
0.823, and 0.972 with d1fa1db. Noise of 0.4% on the weights draws their rounding errors again. Over 16 draws, against float32 on the same weights:

| Forward products | Correlation: pooled; worst draw | RMS error of the two steps | Of the others |
|---|---|---|---|
| MLP in 7 bits | 0.884; 0.744 | 28; 19 | 3.1 |
| **All in 8 bits, as in d1fa1db** | 0.902; 0.698 | 27; 20 | 2.4 |
| MLP in 7 bits, attention input in bfloat16 | 0.974; 0.901 | 15; 4 | 1.6 |
| MLP in 8 bits, attention input in bfloat16 | 0.993; 0.983 | 6; 4 | 1.0 |

**Wrong guess:** that 7 bits caused it. They add 30% to the error of ordinary steps, so the forward pass went back to 8. But the two steps' error comes from
the int8 attention input (0213), and d1fa1db's 0.972 fits the spread of the draws. The last row fixes that round, and took 8 to 12% longer in a noisy
measurement, which is about the whole gain of this entry and 0281. It is not the default. Only the queries and keys in bfloat16 was not tried.

Intel cores run 512-bit additions on the ports that multiply, and AVX2's byte products would saturate, so both keep the plain loop. The kernels
recognize AMD by SSE4a. No Zen 4 was measured.
