# int8 products on a device

**Problem.** A step cost 21 to 26 ms of CPU against a target of 12. 0162 rejected an int8 front: it saved at most 4.6 ms, needed a rule for
refreshing the copy, and left the update and 235 small nodes. 0211 has that rule, and 0212 the result in a fleet.

**Limit.** A mean step has 0.82 GOP of products. One Zen 5 core does them in 5.5 ms in float32 (150 GFLOP/s), and in 1.5 ms in int8
(530 GOP/s, 0130). Reading the weights takes 25 MB or 6.3 MB, and updating them in place 50 MB of traffic.

## The operator

The 8 products alone, in ms, with cold weights (`experiments/front/front_operators.py`; one core of a loaded Zen 5).

| Operator | 22 rows | 64 rows | 128 rows |
|---|---|---|---|
| float32, weights on the left (`front.onnx`) | 2.95 | 6.5 | 12.2 |
| float32, prepacked | 3.45 | 6.6 | 10.7 |
| `MatMulNBits`, 8 bits, groups of 32; 64; 256, prepacked | 2.1; 1.9; 1.7 | 5.0; 4.5; 3.7 | 9.6; 7.9; 7.2 |
| `MatMulInteger`, weights on the left (0162) | 2.0 | 2.8 | 4.3 |
| **`MatMulIntegerToFloat`, weights on the right as an input** | 1.6 | 2.6 | 3.9 |
| The same, prepacked | 1.1 | 1.9 | 3.2 |

**Wrong guesses.** Prepacking float32 gains nothing at the mean length. Fine groups need no rotation, but lose half of int8's gain.
Prepacked int8 would save another 0.65 ms, but makes the weights constants of a session: each device would build its own at every refresh
(5.7 ms for these 8 nodes alone), and forked devices could not share one. It was not built.

The servers' Numba kernels would be faster still. They were not tried: they are tuned for x86 only, take 50 s to compile, and are not in a
device's install, so only emulated fleets would gain.

## The graph

`front-int8.onnx` is a second, optional file, so released devices and other clients keep `front.onnx`. It evaluates `inference.definition`
through a small builder instead of PyTorch's exporter. As in 0130, each 64 inputs are rotated, weights have one scale per output and inputs one per token,
and the minus pass is a difference on its own scale. The perturbation stays in float32.

Each token's two rows are adjacent. Then one 2 x 2 product per token applies both scales and adds the plus row to the difference, and attention
treats the minus pass as further heads, so no node transposes. The graph took 6.2 ms where `front.onnx` took 9.5, with 32 updates in its low-rank term.
By the profiler, without updates: products 2.2 ms, low-rank term and bias 0.9, rotation and 2 x 2 products 0.8, rounding 0.3, and the rest 1.2.

| Change, each alone; 22 processes on one core, against 6.15 ms | Gain in ms | Kept |
|---|---|---|
| Norms without weights, then a product and a sum; per-pass weights select a slow kernel | 0.17 | Yes |
| Rotating 32 or 16 inputs | 0.2 | No: the fidelity has little margin |
| Never shrinking the arena | 0.17 | No: see 0212 |
| The column factors as the left operand | 0 | No |
| `Add` after the low-rank product instead of its addend | -0.05 | No |

x86 CPUs without VNNI saturate the sum of two byte products. The graph multiplies two constants to detect that, and then gives inputs 7 bits.
ONNX Runtime 1.23 lacks `QuantizeLinear` of opset 23, and 1.24.1 passes the tests. No ARM CPU was measured.

## Fidelity

Correlation of the pool's scalars with the float64 loss difference at the device's exact weights (`experiments/precision/front_fidelity.py`), with int8 uploads.
A cell has the exact front, then the int8 front.

| Model, text, steps | Updates of the front | Default servers | bfloat16 servers |
|---|---|---|---|
| Pythia-70m, GCIDE, 300 | 250 | 0.9866; 0.9862 | 0.9991; 0.9972 |
| Pythia-70m, Banking77, 256 | 120 | 0.9913; 0.9891 | 0.9994; 0.9981 |
| The same, back trained on 0.1M tokens | 120 | 0.9894; 0.9858 | 0.9992; 0.9966 |
| SmolLM2-135M, GCIDE, 192 | 0 | 0.9912; 0.9855 | 0.9961; 0.9915 |
| SmolLM2-135M, Banking77, 128 | 120 | 0.9677; 0.9708 | 0.9947; 0.9950 |
| The same, back trained on 0.03M tokens | 120 | 0.9921; **0.9624** | 0.9948; 0.9774 |

The base SmolLM2 on Banking77 is below 0.98 with either front. That error is the servers' (0130).

**Wrong guess.** We took the base models as proof that int8 suits both families. With a trained back, SmolLM2 misses 0.98 through the front's error.
**So `prepare` writes the graph only for MLPs without gates or ReLU.** On random weights, the error of the passes' difference is 5 to 9% with ReLU and 1.3 to
2.2% otherwise; no pretrained OPT was measured. The builder and its tests cover all families. Keeping a gated MLP's output product in float32, as the servers
do, is untried. Of the GPT-NeoX models, only Pythia-70m was measured.

## Accuracy

Held-out accuracy of the exported Pythia-70m in float32, after 32 devices trained their fronts (`experiments/precision/front_accuracy.py`).
Figures in a cell are seeds.

| Text, tokens | float32 front | int8 front | Mean change | Mean change of the loss |
|---|---|---|---|---|
| Banking77, 0.3M | 57.87; 57.85; 57.97 | 57.67; 57.89; 57.81 | -0.10 | -0.010 |
| MaintNorm, 0.3M | 57.08 | 56.96 | -0.11 | +0.009 |
| GCIDE, 1M | 42.66 | 42.42 | **-0.24** | +0.002 |

The five pairs average -0.13 points, and the one GCIDE pair misses the limit of 0.2. Banking77's pairs range from -0.20 to +0.04, so one pair cannot settle that;
8M tokens were not run. A suspected cause is that the back adapts to the rounding of the base front, which every device shares. Running base-front steps in
float32 would test it, for about 0.5 ms a step.
