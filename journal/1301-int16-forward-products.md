# Int16 forward products

**Problem.** Float32 forward products halved the engine's rate ([0654](bugs/0654-scalars-with-the-wrong-sign.md)).

**Method.** `experiments/precision/product_recipes.py` simulates the rounding on 9,000 device steps of base Pythia-70m: 3,000 each of MaintNorm and generated notes (seeds 1 and 4).
Errors are in standard deviations. Costs count products only: an int8 pass is 1, and the backward pass 2. No kernel was timed.

**Int16.** Inputs are centered, but not rotated. Each 256 values of a row are scaled to an L2 norm of at most 46,331, and weights likewise, with one scale per column.
By Cauchy-Schwarz, no int32 sum overflows. A star subtracts each note's first key from its keys.

## Products

The reference is float64, on the same float16 uploads. The tail is all products that no attention score depends on.

| Plus; difference | Cost | Above 1/0.3/0.1 | Maximum | RMS |
|---|---|---|---|---|
| Engine, default | 10 | 0/0/0 | 0.02 | 0.001 |
| Engine, `uses_int8_passes` | 4.4 | 37/171/518 | 3.2 | 0.134 |
| **Int16**\* | 6 | 0/0/0 | 0.07 | 0.004 |
| Int16 | 6 | 0/0/0 | 0.08 | 0.004 |
| Int16\*, blocks of 512 | 6 | 0/0/0 | 0.08 | 0.004 |
| Int16, whole rows | 6 | 0/0/4 | 0.16 | 0.006 |
| 12 bits, rotated | 6 | 0/1/34 | 0.33 | 0.014 |
| Bfloat16 | 6 | 0/50/166 | 0.88 | 0.046 |
| Int16\*; int8 tail | 5.68 | 0/0/3 | 0.15 | 0.011 |
| Int16\*, int8 tail in both | 5.36 | 5/82/195 | 2.1 | 0.066 |
| Int16, whole rows; int8 except Q/K | 5.14 | 1/5/54 | 1.0 | 0.026 |
| Int16\*; smoothed int8 except K | 5.07 | 0/5/46 | 0.52 | 0.022 |
| Int16, whole rows; int8 | 5 | 0/8/103 | 0.81 | 0.033 |
| Int8, Q/K in int16 | 4.29 | 62/205/466 | 4.6 | 0.171 |
| Int8 | 4 | 63/314/1,687 | 7.1 | 0.229 |

## Uploads

The reference is float32\*, on unrounded uploads. Bits are those of the midpoint and the difference, with a rotation and a scale for each 64 values.

| Upload; products | kB | Above 1/0.3/0.1 | Maximum | RMS |
|---|---|---|---|---|
| Float16; default engine | 66 | 0/0/2 | 0.18 | 0.006 |
| Float16; int16\* | 66 | 0/0/3 | 0.16 | 0.007 |
| **14+10; int16**\* | 51 | 0/0/0 | 0.07 | 0.004 |
| 14+10; int16\*, difference's tail in int8 | 51 | 0/1/6 | 0.32 | 0.012 |
| 12+8; int16\* | 43 | 0/0/10 | 0.16 | 0.008 |
| 12+6; float32\* | 39 | 0/6/74 | 0.51 | 0.023 |
| Int8 front, unrounded; float32\* | | 78/183/502 | 7.2 | 0.227 |

| Maximum error elsewhere | Float16; float64 | Float16; int16\* | 14+10; int16\* |
|---|---|---|---|
| Seed 3, held out, 3,000 steps | 0.12 | 0.12 | 0.06 |
| Pythia after 1,600 training steps, 1,500 steps | 0.20 | 0.22 | 0.01 |
| SmolLM2-135M-Instruct, Banking77, 300 steps | 0.08 | 0.08 | 0.02 |

## What failed

Maximum errors on 216 ill-conditioned steps.

- One kind of plus product in int8, against 0.20 without: keys 5.4, MLP output 3.5, MLP input 3.4, values 2.6, attention output 1.1, queries 0.88, head 0.23.
- Smoothed int8 with int16 Q/K: 4.1. With 32 outlier features, in the difference alone: 0.39.
- Unrotated 12 bits: 1.7. Uncentered int16: 0.16.
- Uploads of float16+8, 10+8, 8+8 and 12+4 bits: 0.16, 0.69, 0.97 and 2.6.

**Detectors** for the 4.29 recipe had thresholds from seed 1. The gradient's norm flagged 0.8% there, but missed 115 of seed 4's 191 errors above 0.3.
Disagreement with the gradient's estimate caught those by flagging 60%, which costs 6.7, and missed MaintNorm's one. Four other indicators needed at least 97% on seed 4.
For the 5.07 recipe, the gradient norm's threshold missed both held-out errors, which needed 14%.

**Wrong guess:** that the tail tolerates int8 in the plus pass.

**Conclusion.** Int16 in both passes is the cheapest recipe that matches the default. Devices must stay in float32.
