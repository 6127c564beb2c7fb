# int8 in the kernels

**Problem.** The bf16 kernels ran at 77 to 90% of the bf16 limit, so only cheaper arithmetic could double a server.
A simulation (0100) showed that int8 keeps the scalar if the minus pass is a difference, but lost 0.24 points on GCIDE
even with centering, and said nothing about speed or gated MLPs.

## Design

| Part | Choice | Reason |
|---|---|---|
| Minus pass | `plus outputs + W (minus - plus)`, in lockstep, in every precision | The plus pass's rounding is common to both losses. It replaces the first-order correction of 0012: bf16 now correlates 0.999. |
| Forward and input-gradient operands | One scale per token and 512 values, after a Hadamard rotation of each 64 | The simulation's groups of 128 would convert the totals four times as often. The rotation costs about 3% of a round and spreads outliers instead. |
| Centers of forward inputs | Medians over 64 random tokens through the base model; `W @ centers` in float32 | A constant, so a score depends on neither its neighbours nor earlier rounds, and deep verification repeats it. |
| Weight-gradient operands | One scale per feature and microbatch, both centered on their means, plus `n * mean * mean` in float32 | A rare token's row of the head keeps its own scale. |
| Without VNNI | `vpmaddubsw` and `vpmaddwd`, with codes within ±90 | The int16 sum cannot saturate, and both operands lose half a bit instead of one losing a whole bit. |

Muon's products stay in bf16 or float32. `uses_midpoint_gradient` stays, because it still skips a quarter of the products.

## Errors

`experiments/precision/product_precision.py errors`: the scalars' correlation with the float64 loss difference, and the
gradient's relative error against float64 autograd, without clipping. Base models on held-out GCIDE; 256 steps for
Pythia-70m and 48 for SmolLM2-135M. The range is over the five kinds of matrices.

| int8 in | Pythia: correlation | Gradient error | SmolLM2: correlation | Gradient error |
|---|---|---|---|---|
| No product (bf16) | 0.9994 | 1.0 to 3.9% | 0.9994 | 1.1 to 1.8% |
| Both gradient products | 0.9994 | 1.3 to 5.1% | 0.9994 | 1.8 to 3.1% |
| All but the forward attention input | 0.9979 | 1.2 to 7.5% | | |
| All but the forward MLP output | | | 0.9898 | 8.8 to 15% |
| All but the forward head | 0.9877 | 2.2 to 20% | | |
| **All** | 0.9877 | 2.0 to 20% | 0.9876 | 10 to 17% |
| All, with int8 uploads | 0.9885 | | 0.9825 | |

Nearly all of the error is the forward products'. In Pythia it comes from the keys, which meet queries of up to 900
(0012). The int8 weight gradient adds nothing measurable.

| Trained back | int8: correlation | Gradient error | bf16: correlation | Gradient error |
|---|---|---|---|---|
| Pythia after 4M tokens of GCIDE, 384 steps, int8 uploads | 0.9937 | 3.6 to 25% | 0.9990 | 2.6 to 5.8% |
| SmolLM2 after 0.04M tokens of Banking77, 160 steps, int8 uploads | 0.9894 | 12 to 15% | 0.9977 | 2.2 to 4.2% |

On a back that had memorized 200 steps (loss 0.42 after 700 rounds), int8 scalars correlated 0.999 with float32's on those steps and
0.997 on new ones. After 120 rounds the figures were 0.991 and 0.971. Scalar agreement stayed within 0.015 of float32's.

The base SmolLM2 is much worse on Banking77 than on GCIDE. With int8 uploads, it correlated 0.866 over 96 steps (gradient error 15 to 38%)
and 0.914 over 128 with other directions, where bf16 gave 0.999. Keeping the forward MLP output in bf16 gave 0.983 (6 to 12%), and keeping any
other forward product 0.86 to 0.91. After 0.03M tokens of training, the 96 steps correlated 0.990 with all products in int8.

## Accuracy

`experiments/precision/product_precision.py train`: frozen fronts, the open-ended schedule, the averaged weights scored in float32.
The int8 runs also have int8 uploads. Two figures in a cell are two seeds.

| Pythia-70m unless stated | int8 | bf16 |
|---|---|---|
| MaintNorm, 0.3M tokens | 49.91; 50.37 | 49.96; 50.17 |
| Banking77, 0.3M tokens | 49.20; 49.16 | 49.26; 49.27 |
| GCIDE, 2M tokens | 42.44 | 42.47 |
| GCIDE, 4M tokens | 44.68 | 44.65 |
| GCIDE, 6M tokens | 45.86 | 45.92 |
| GCIDE, 8M tokens | 46.71 | 46.57 |
| SmolLM2-135M, Banking77, 0.04M tokens | 46.31 | 46.53 |
| SmolLM2-135M, Banking77, 0.08M tokens | 48.63 | 48.74 |
| SmolLM2-135M, Banking77, 0.12M tokens | 50.24 | 50.20 |
| SmolLM2-135M, Banking77, 0.17M tokens | 50.98 | 51.07 |

**Decision.** int8 in all products. `kernels/precision.py` can keep any product of any kind of layer in floating point.
The first candidate would be the forward attention input, for about 8% more time by the operation count.

## Tried without gain

- **Per-feature smoothing**, `x / s` and `W * s`. With factors from the calibration tokens, the estimated forward error
  fell by only 6 to 16% in the blocks (28% in SmolLM2's head), so it was not built. By the same estimate, no centering
  would raise it 1.1 to 1.4 times in Pythia's blocks and 9.4 times in its head.
- **Longer microbatches.** Means of 96, 128, 192, 256 and 512 tokens took 275, 270, 275, 286 and 286 ms.

## Speed

Compute time in ms of alternating rounds, on 8 virtual Zen 5 cores with bf16 and VNNI. The int8 times include repacking
all weights, about 3 ms, which c286bea does outside of them.

| Tokens | c286bea | int8 | Ratio of the medians | Ratio of CPU times |
|---|---|---|---|---|
| 3,153 | 241; 253; 237; 263; 253 | 146; 151; 156; 138; 152 | 1.68 | 1.68 |
| 10,122 | 633; 679; 694; 673; 635 | 401; 401; 338; 373; 394 | 1.71 | 1.73 |

The products run at oneDNN's int8 rate, about 530 GOP/s a core, so the rest of a round bounds the gain.

At Pythia-1.4b's shapes (four blocks, random weights, 2,951 tokens), three alternating rounds took 1.43, 1.28 and 1.25 s in int8 and
2.51, 2.30 and 2.35 s in bf16: 3.9 against 2.1 TOP/s.

With Numba, oneDNN, MKL and ATen restricted to AVX2 on the same CPU, int8 took 1,028 µs a token and core, and float32 2,305. On
three cores, whole rounds of 128 steps ran at 82 to 90 steps/s, and stock Transformers at 21 (one run). No CPU without AVX-512 was
measured.

Shares of a round's samples in `perf`, as the changes went in. The machine's other 24 cores were busy, and wall times
varied by more than any one change gains.

| State | Products | Attention | Rounding and packing | Activation, norms, loss |
|---|---|---|---|---|
| First version | 69% | 10.7% | 6.6% | 7.6% |
| Attention in place, lower triangle only | 74% | 6.4% | 6.9% | 7.8% |
| The same, at 10,000 tokens on 8 threads | 72% | 6.8% | 7.5% | 8.5% |
| Four interleaved registers in row-wise kernels, with prefetches | 73% | 7.6% | 7.1% | 6.8% |
| Both passes share a weight panel | 75% | 6.4% | 7.2% | 6.6% |

Wrong guesses: that the activation and norms were limited by latency (interleaving gained a fifth; the rest is cache
misses), and that LLVM kept the kernels apart (Numba passes `forceinline` on to callees, so one inlined dispatcher put all
kernels into one function).

The clipping keeps a segment on one thread, which lengthens a 5-step round. A minimum microbatch of 24 tokens instead of
48 took such a round from 23.0 to 20.8 ms, against 22.7 in c286bea (medians of 40 alternating rounds; the new times include
repacking all weights).

Packed gradients reuse the memory of activations that the backward pass has finished with. That cut the saved bytes per
token from 108 to 76 KB for Pythia-70m, and from 742 to 527 KB for SmolLM2.
