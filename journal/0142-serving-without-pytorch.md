# Serving without PyTorch

**Problem.** Training ran in Numba kernels, yet every server installed PyTorch and Transformers. On PyPI that means a
CUDA build of about 3 GB. A server used PyTorch only for prediction, held-out loss, the calibration of gradient limits,
checkpoint files and a few tensors that wrapped NumPy arrays.

## Options for the forward pass

| Option | Assessment |
|---|---|
| The training kernels | They pack only the back, at the current version, in the training precision. Prediction needs a pinned version, and scoring needs the front and float32. Not built. |
| ONNX Runtime | Existing jobs have no graph of the back, and writing one needs PyTorch. Not built. |
| A NumPy implementation of `Operations` (chosen) | About 130 lines. The data flow stays in `inference/definition.py`. |

All scoring uses it, so the server's held-out loss and `evaluate` are one piece of code. On 6,546 tokens of the reference
model and one thread, it took 4.3 and 4.9 CPU seconds, and PyTorch 4.7 and 4.9. The losses were 3.727516 and 3.727523, and
the accuracies equal. NumPy has no `erf`, and SciPy would be a large dependency for one function, so GELU uses a
polynomial with an error of 1.5e-7. OpenBLAS starts a thread for each core by default; `threadpoolctl` limits that.

## Result

`serve --single-server --threads 8` on the reference job with compiled kernels cached, until `/readyz` answers. Three
alternating runs, on 8 cores of a Zen 5 machine that was heavily loaded, so times are upper bounds:

| Server | Seconds until ready | CPU seconds | Resident memory, MiB |
|---|---|---|---|
| 0.1.0 | 5.1 to 5.6 | 3.9 to 4.3 | 561 to 565 |
| This one, with `import torch` added | 5.3 | 5.1 to 5.4 | 710, and 53 in the front end |
| This one | 4.1 to 4.4 | 4.1 to 4.3 | 531, and 53 in the front end |

By itself the change saves 1 s and 179 MiB. Against 0.1.0 the memory is no smaller, because of changes made at the same
time; the calibration round alone now touches 175 MiB of working memory, which later rounds reuse. The `server` extra
installs 491 MB. PyTorch's CPU build and Transformers took another 887 MB, before their own dependencies.

## The CPU build

A package cannot name an index in its requirements. `make install` therefore installs PyTorch first: the `+cpu` version
from pip's own sources if they have it, as a mirror may, and otherwise from PyTorch's CPU index. Only the first path was
run; the test machine cannot reach that index.
