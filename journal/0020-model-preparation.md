# Model preparation and the device graph

**Problem.** Three model families must run on devices without PyTorch, and on servers, from one definition
of the transformer. A 100M-parameter front must not be copied in a device's memory.

## Families

A family is a configuration reader and a table of tensor names. Rotary frequencies are taken from
Transformers' own module and stored as numbers, so no scaling rule is reimplemented. Largest difference in
log-probability from Transformers in float32, on one mixed-script note; the top token agreed everywhere:

| Model | Difference |
|---|---|
| SmolLM2-135M-Instruct | 0.00005 |
| Pythia-1.4b | 0.0005 |
| Pythia-70m | 0.013 |

Pythia-70m's figure looked like a bug. It is rounding: Transformers in float32 differs from itself in
float64 by 0.010, and this definition by 0.016. OPT-125m could not be downloaded, so OPT is checked on
random weights only.

## The graph

Weights and signs are graph inputs. The minus pass is a second copy of the notes in the same matrix
products, so a weight is read once per step, and the rank-one term, the bias and its perturbation are one
product with inner size 3.

| Choice | Measurement | Decision |
|---|---|---|
| Exporter | TorchScript 1.1 s; `torch.export` 8.5 s, and it needs onnxscript | TorchScript. It is deprecated, so revisit it when the PyTorch pin moves. |
| Weight as the left operand, which ONNX Runtime does not repack | Reference model: 9.8 to 9.2 ms in a warm loop, but under 1% in real device processes. Real size: 0.16, 0.26, 0.22 s before and 0.22, 0.25, 0.25 s after; 637 MB before and 672 MB after in the longest step. | Kept, but it is no real gain. |

The memory estimate of `prepare` against the measured peak of the longest step: 758 against 672 MB at real
size, and 199 against 162 MB for the reference model (before the operand change).

## Real size

The first run with pretrained Pythia-1.4b had rounds of about 75 s on an overloaded machine. It exposed one
defect: the device's adaptive timeout was reset by the quick answer to its last retry, so every step was
uploaded several times. The timeout now decays slowly. A replay of 290,000 steps on the pretrained front took
about 15 minutes of one core.

## Time of `prepare` and `export`

All on busy machines. The reference job takes 11 s: 5.4 s of imports, 1.8 s for the tokenizer, 1.1 s for the
graph and 0.6 s for the weights. Ten times the sample text (160,000 notes) made no measurable difference.

| Change | Gain | Decision |
|---|---|---|
| Converted tensors are views of the loaded ones | Pythia-1.4b: 11.8 to 8.7 GB. Time 37, 28, 30 s before and 32, 32, 21 s after; on a second machine 46, 42, 46 s before and 54, 52, 55 s after. | Kept for the memory. It was expected to save time too. |
| Garbage collector disabled | 11.2, 11.0, 10.7 s to 8.5, 8.5, 9.2 s | Not adopted: process-wide state, for 2 s of a demo of minutes. |
| Collector threshold 50,000 | 11.6, 10.8, 10.5 s to 9.2, 10.3, 10.3 s | Not adopted. |

`export` of Pythia-1.4b took 83 s, 62 s of them to have the server write and send the 4.8 GB checkpoint. The
client holds it twice in memory. Streaming it to a file and mapping that is the next step; it is not built.
