# The upload encoding `int14_10`

**Problem.** Float16 rounds each pass separately, so its errors do not cancel in the scalar. They reach 0.21 standard deviations, with an RMS of
0.026 for SmolLM2, which leaves no room for int16 products ([1301](1301-int16-forward-products.md)). The targets for an encoding were a
maximum of 0.12 and an RMS of 0.005, in fewer bytes.

**Method.** `experiments/precision/upload_encodings.py` multiplies each candidate's rounding errors by the scalar's gradient, so one backward
pass serves all candidates. For float16 and the chosen encoding, its results on SmolLM2 equal the engine's. The samples are 3,000 steps of
Pythia-70m on generated notes (seed 4), and 600 of SmolLM2-135M on Banking77. Errors are the maximum and the RMS, in standard deviations.

## Options

Unless a row says otherwise, it has 14 bits for the plus pass, 10 for the difference, and a one-byte scale for each 16 values of each.
Sizes are for 32 tokens of 512 values. An exact scale takes 4 bytes. Rotations are Hadamard transforms.

| Option | kB | Pythia | SmolLM2 |
|---|---|---|---|
| Float16 | 65.5 | 0.173, 0.0073 | 0.209, 0.0264 |
| **14+10** | 51.2 | 0.036, 0.0016 | 0.022, 0.0022 |
| 16+8 | 51.2 | 0.087, 0.0045 | 0.075, 0.0077 |
| 12+12 | 51.2 | 0.086, 0.0042 | 0.041, 0.0049 |
| 13+9 | 47.1 | 0.070, 0.0035 | 0.035, 0.0045 |
| 12+10 | 47.1 | 0.083, 0.0045 | 0.043, 0.0050 |
| 12+8 | 43.0 | 0.127, 0.0062 | 0.059, 0.0086 |
| The midpoint instead of the plus pass | 51.2 | 0.028, 0.0016 | 0.021, 0.0025 |
| Scales that are powers of two | 51.2 | 0.039, 0.0021 | 0.020, 0.0030 |
| The step's mean row subtracted | 52.8 | 0.048, 0.0015 | 0.011, 0.0018 |
| Exact scales for 16 values | 57.3 | 0.030, 0.0014 | 0.019, 0.0022 |
| Exact scales for 64 values | 51.2 | 0.051, 0.0022 | 0.029, 0.0037 |
| The same, rotated in groups of 16 | 51.2 | 0.057, 0.0021 | 0.011, 0.0016 |
| The same, rotated in groups of 64 | 51.2 | 0.035, 0.0016 | 0.011, 0.0014 |
| One exact scale for a row | 49.4 | 0.088, 0.0038 | 0.080, 0.0104 |
| The same, rotated in groups of 64 | 49.4 | 0.040, 0.0021 | 0.022, 0.0021 |
| 12+8, rotated in groups of 64, exact scales for 64 values, mean subtracted | 44.4 | 0.115, 0.0049 | 0.040, 0.0051 |

In a separate run with one scale for a row, a rotation of all 512 values was no better than groups of 64: the 14-bit plus pass contributed an
RMS of 0.0014 in both. Random signs before a rotation changed nothing.

## Decision

- **No rotation.** The wrong guess was that outlier features need one. Short blocks confine an outlier about as well, and their one-byte scales
  take no more space. A rotation would add a transform to every client and to the kernel, and scales would no longer bound the values tightly.
- **14+10.** 13+9 meets the targets with 8% fewer bytes, but it doubles the error, which leaves SmolLM2 a margin of 10%. An unmeasured model could
  exceed that.
- **The plus pass, not the midpoint.** The errors are the same, and the engine needs exactly the plus pass and the difference.
- **No mean row.** It gains at most a fifth, and a row would depend on the other tokens of its step.
- **One block layout for both fields.** A block is one vector of the engine: two byte shuffles, two shifts, a conversion and a product.
  The projection of the difference reads only `minus`.
- **Scales from 2^-24**, float16's resolution, so no decoded value is subnormal. The highest scale holds differences of up to 114,464.
- **Validation reads only the scales.** If their bound exceeds `max_activation`, the front end decodes the upload, so the rule stays exact.

## Results

`benchmarks/engine/scalar_errors.py` gave these errors for the float32 engine, against float64 on unrounded passes. The choice used only
seed 4 and SmolLM2.

| Sample | Steps | Float16 | `int14_10` |
|---|---|---|---|
| Generated notes, seed 4 | 3,000 | 0.168, 0.0073 | 0.036, 0.0017 |
| Seed 6 | 3,000 | 0.169, 0.0071 | 0.056, 0.0024 |
| MaintNorm | 3,000 | 0.038, 0.0052 | 0.008, 0.0014 |
| Seed 7, after 1,600 training steps | 2,000 | 0.210, 0.0077 | 0.033, 0.0015 |
| SmolLM2 | 600 | 0.209, 0.0264 | 0.022, 0.0022 |

Microseconds for a step of 32 tokens, with warm caches, on a loaded machine:

| | Float16 | `int14_10` |
|---|---|---|
| The device's encoder | 144 | 188 |
| The front end's validation | 9.9 | 6.7 |
| The engine's decoder with AVX-512 | 3 to 6 | 4 to 11 |
| With AVX2 | 4.8 | 3.8 |
| With SSE2 | 15 | 18 |

A device's `compute_payload` took 16.55 ms instead of 16.24 (1.9% more), over 500 steps that alternated the encodings in one process.
Four alternating runs of `benchmarks/device/step_cost.py` gave 31.0, 27.3, 29.8 and 29.3 ms before, and 26.0, 29.2, 31.5 and 31.7 after.
The means differ by 0.9%, but the machine's load makes these runs too noisy to resolve 5%.
