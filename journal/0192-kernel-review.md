# Review of the kernels

A model-labelled review by a reader who wrote none of the code.

**Read in full:** `engine/kernels/`, and `engine.py`, `scheduler.py`, `batches.py`, `round_resources.py`, `gradient_limits.py`,
`codecs.py`, `optimizer.py`, `tiles.py`, `precompilation.py`, `roofline.py` and the settings. **Not read:** the trainer, the weight
store, rehearsal, the teacher, the schedule, the progress and the stock baseline.

## Suspicions and tests

| Suspicion | Test | Result |
|---|---|---|
| A failed compilation keeps the cache's lock | `test_code_cache.py` | Fixed |
| A score depends on its round's other steps | Bit for bit: 4 architectures, 4 precisions, both upload encodings, neighbours scaled by 0 to 10,000 | No |
| int16 saturation, int32 overflow, zero scales | 66,048 tokens with every code at its limit, at each instruction level | No. Totals hold 133,000 tokens; forward products sum only 512 values. |
| Saved activations overrun | They did not end at the guard page before; now they do | No |
| Results depend on the thread count | Now in each precision | No |
| Weights or their average differ by CPU type | A live pool of SSE2 (float32), AVX2 and VNNI servers, with a crash | No |
| Data races in the task graph | By reading only | None found |

## Gated MLPs

SmolLM2-135M's base back on Banking77, 96 steps with int8 uploads, against float64. CPU time is the median of 7 alternating rounds of
1,004 tokens on a busy machine.

| Products | Correlation of scalars | Gradient error | Core-seconds |
|---|---|---|---|
| All int8 | 0.794; 0.87 to 0.91 on other samples | 12 to 34% | 1.86 |
| Forward MLP output in bf16 (**chosen** for `auto`) | 0.981 | 5 to 11% | 1.98 |
| All bf16 | 0.997 | 1% | 3.24 |

The chosen mix gives 0.985 on GCIDE, and 0.997 after 0.03M tokens of Banking77. Its accuracy was not measured again. Without native
bf16, that product is float32, at a cost that was not measured. `precision = "int8"` still means every product.

## Is the gradient's error a bias?

`experiments/precision/gradient_bias.py`: Pythia-70m after 1.3M tokens of GCIDE, rounds of 160 steps, against the float32 engine. The slope is the
int8 gradient's projection on the exact one. The last two columns are the cosine between two errors. Random noise of 3e-4 a weight
stands for the next version's update.

| Matrices | Error | Slope | Other notes, same version | Other notes, next version |
|---|---|---|---|---|
| Attention input of blocks 4 and 5 | 40 to 42% | 0.88 to 0.89 | 0 to 0.16 | 0 to 0.05 |
| The other matrices of blocks 2 to 4 | 12 to 16% | 0.99 to 1.00 | 0.05 to 0.32 | 0 to 0.22 |
| The other matrices of block 5, and the head | 5 to 6% | 1.00 to 1.02 | 0.59 to 0.96 | -0.10 to 0.28 |

The 25% of 0130 is a mean over blocks, and comes from two matrices. Their error is noise, apart from a shrinkage of 11% that the
optimizer's normalization of each tile removes. The last layers' smaller error is a bias within a version, as rounded weights would
cause, and little of it lasts to the next. With the forward attention input in bf16, the two matrices have 15% and a slope of 0.99. It
stays int8, because scalars and accuracy (0130) meet their targets.

## The swapped-passes test

Its looser tolerances are justified. The minus pass is now a difference, so a swap changes the rounding. For scalars of size 1, the largest
asymmetry is 8e-6 in float32 and 0.011 in bf16, against errors of 5e-6 and 0.012 from float64. Equal passes still give exactly 0.

The int8 tolerance of 0.05 failed on CPUs without VNNI, at 0.080, and is 0.1 there. A mean asymmetry of -0.02 in those 20 steps looked like a
bias, but over 4,000 steps it is 0.0002 ± 0.0005. A new test bounds the scalars' offset and slope to 0.005 at each level.

## Scalars after longer training

Pythia-70m, trained in int8 on GCIDE (8M tokens a pass) with frozen fronts; 384 held-out steps with int8 uploads, against float64. A run of
40M tokens was not made.

| Tokens | int8: correlation | Gradient error | bf16: correlation | Gradient error |
|---|---|---|---|---|
| 6.8M | 0.9951 | 8 to 26% | 0.9995 | 3 to 5% |
| 10.5M | 0.9951 | 11 to 25% | 0.9992 | 3 to 8% |

At 10.5M, the two worst matrices had errors of 25% and 35%, and slopes of 0.97 and 0.93. The head's error grows with training in both
precisions, and a third of it lasted to the next version.

## Low agreement under the load generator

A 24-server pool reported a rank agreement of 0.54, with a loss of 0.44 and a scalar RMS that had grown from 15 to 555. The guess was
heavy tails, or int8. It is neither. `experiments/precision/repeated_payloads.py`, with 32 steps:

| Seeds | Round | Loss | Mean scalar | Negative | Agreement | The same in float32 |
|---|---|---|---|---|---|---|
| Repeated, as in the load generator | 100 | 0.22 | -76 | 100% | 1.00 | 1.00 |
| | 150 | 0.18 | -321 | 100% | 0.60 | 0.61 |
| | 200 | 0.06 | -1,211 | 100% | 0.49 | 0.57 |
| New in each round, as on devices | 200 | 0.22 | 0.8 | 47% | 1.00 | 0.99 |
| | 300 | 0.21 | 0.5 | 44% | 1.00 | 1.00 |

The back trains on the plus pass. With repeated seeds it learns to identify a note by its perturbation, so the minus pass has a far higher
loss. Such scalars say nothing about a derivative, so `noisy_scalars` is right to fire, and is unchanged.

## Left

- `verify --deep` reported a false P1 violation on the mixed pool, because step records do not name the arithmetic that scored them.
- The cache's checksum covers `kernels/` only, although the kernels also embed the protocol's constant `GROUP_SIZE`.
- No ARM CPU was tested, and the lower x86 levels ran on one Zen 5 CPU.
