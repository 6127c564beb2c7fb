# Fused kernels for the back

**Problem.** One 8-core server must reach 60% of the bf16 GEMM limit, so the engine alone needs about 75%.
The first engine (PyTorch autograd, one share of the steps per thread) reached 9 to 16% for a round.

**Method.** `benchmarks/engine/rate.py` on 8 virtual AMD Zen 5 cores, reference model. The machine's other
24 cores were busy, and the limit moved between 1,900 and 2,550 GFLOP/s, so each run measures its own.
Differences under about 3% are noise.

## Decision

Trace `model/transformer.py` once into instructions, derive the backward pass from the trace, and interpret
the instructions in Numba with an LLVM-generated `vdpbf16ps` microkernel. Sizes and precision are run-time
values, so no shape causes a compilation. Weights are packed when an update is applied.

A microbatch saves its layers' inputs and output gradients (about 130 KB a token), and each tile's gradient
is one product over all tokens. Per-thread gradients would need 59 MB a thread and a final sum, and would
release no tile before the end. As a side effect, results do not depend on the thread count.

| 256 steps, three alternating runs | Compute, ms | Round, ms | Round, share of the limit |
|---|---|---|---|
| Autograd | 2,228; 3,954; 1,997 | 2,816; 5,264; 2,873 | 16%; 9%; 16% |
| Kernels, with the scheduler of 0011 | 551; 461; 545 | 594; 500; 598 | 77%; 83%; 75% |

`torch.compile` and prepacked oneDNN calls were not built. The first needs a C++ compiler on every server,
and both return to Python between kernels, whose cost 0011 shows.

## Each change by itself

Compute time relative to the chosen kernels; medians of 7 and 21 alternating runs.

| Variant | 256 steps | 16 steps | Outcome |
|---|---|---|---|
| No prefetch of the next weight panel | +3% | +10% | Prefetch kept |
| Gradient product over a whole tile, not 256 rows at a time | +4% | +3% | Strips kept; 128 rows is the same |
| No prefetch of the gradient's operands | 0% | -1% | Prefetch removed |
| Saved activations written through the caches | 0% | +3% | Within noise; non-temporal stores kept |
| No extra cache line in row strides | +1% | 0% | Within noise; kept |
| 64-column blocks in attention | -2% | -1% | A profile shows 0.3%; not adopted |

Mean microbatch sizes of 64, 96, 144, 192, 256, 384 and 512 tokens took 494, 479, 480, 467, 463, 484 and
528 ms. On an undisturbed core the products run at 405 to 425 GFLOP/s and take 88% of the time. Attention
takes 5.3%, the activation 2.2%, norms 1.6%, packing 1.1% and the loss 0.8%.

## Other sizes and CPUs

One run each. A round includes the optimizer on all tiles, as in a pool of one server.

| Case | Compute | Optimizer | Apply | Compute, share of the limit | Peak memory |
|---|---|---|---|---|---|
| 30 steps, 8 threads | 69 ms | 42 ms | 8 ms | 69% | |
| 5 steps, 8 threads | 22 ms | 36 ms | 8 ms | 40% | |
| 30 steps, 1 thread | 472 ms | 224 ms | 20 ms | 85% | |
| 5 steps, 1 thread | 116 ms | 230 ms | 22 ms | 61% | |
| 64 steps, float32, AVX-512 | 249 ms | 62 ms | 10 ms | 100% | |
| Pythia-1.4b, 32 steps | 4.4 s | 3.2 s | 0.4 s | 97% | 17.7 GiB |
| Pythia-1.4b, 96 steps | 14.0 s | 3.4 s | 0.4 s | 96% | 22.6 GiB |

Saved activations are limited to 4 GiB; a larger round runs in chunks. Filling chunks greedily reached only
63% at 48 steps of the large model, so chunks are now equal and hold a multiple of 8 microbatches.
Muon is the fixed cost of a small round, and is proportional to `muon_block_rows` times the iterations.
Its Gram matrix is now packed by transposing pairs of bf16 values, and completed by symmetry, with the same
bits. In three alternating pairs of runs with 100 steps, the optimizer fell from 38.7, 42.0 and 35.5 ms to
35.2, 34.4 and 30.5 ms.

## A register spill with AVX2

Without AVX-512 the block is 6x16, which needs 15 of the 16 registers. LLVM hoisted the broadcasts of later
rows and spilled one accumulator in the depth loop. Empty inline assembly after each row, which reads that
row's accumulators and clobbers memory, removes the spill in float32. Results have the same bits.

AVX2 was forced on the AVX-512 CPU above; no CPU without AVX-512 was measured. The command was
`benchmarks/engine/rate.py --steps 64 --precision float32`, with `NUMBA_CPU_NAME=znver3`, AVX-512 disabled in
`NUMBA_CPU_FEATURES`, and MKL, oneDNN and ATen restricted to AVX2. The limit was 477 to 524 GFLOP/s.

| Three alternating runs | Compute, ms | Optimizer, ms | Round, ms | Compute, share of the limit |
|---|---|---|---|---|
| With the spill | 716; 718; 696 | 135; 137; 133 | 857; 863; 836 | 61%; 61%; 64% |
| With the scheduling barrier | 493; 508; 500 | 97; 97; 96 | 598; 611; 606 | 87%; 91%; 94% |

On one core, a 192 x 512 x 2,048 product rose from about 42 to 91 GFLOP/s. The alternatives, in one or two
runs each: two 3x16 sub-blocks, 50 to 61; a barrier without operands, which spills more, 39; the chosen
barrier with an L1 prefetch of the weights, 66. Emulated bf16, which `auto` does not select, still spills.

## Start-up

Compiling takes 17 to 30 s once per machine; a later start takes 0.5 s to import and 0.5 s to load. From its
source, Numba's cache misses changes to a callee in another file, writes its index before its data, and
raises on a truncated file or a full disk. `kernels/code_cache.py` replaces its file layer.

## The references

- Eight single-threaded products reach 2,154 GFLOP/s and one 8-thread product 1,584. The limit is the first.
- In float32, MKL reaches 72 GFLOP/s on one of these cores and oneDNN 181. With MKL as the limit, the engine
  showed 196%.
- Stock Transformers ran 148 steps/s, 147 with a tuned allocator, and 96 with `OMP_WAIT_POLICY=passive`.
  Eight independent single-threaded copies that exchange no gradients ran 220 in total. That is an upper
  bound for a data-parallel stock setup, and `splittune bench` does not compare against it.
