# Scalars with the wrong sign

**Found by** an independent, model-labelled reading of the journal, and reproduced on a pool: of 3,000 scalars on generated notes, one was -17.9 where float32 gives 261.7, and 10 were
off by more than a standard deviation.

**Causes.** Both the device's int8 passes and uploads, and the server's int8 forward products. Each row has the same 3,000 steps of the base reference model. The reference is
`precision = "float32"` on float16 uploads. An independent, model-labelled test put the largest error of those uploads at 0.18 and 0.10
standard deviations, on seeds 1 and 4. Times are of one run on a busy Zen 5 machine.

| Uploads | Forward products | Errors above 1 standard deviation | CPU seconds |
|---|---|---|---|
| Int8 | Int8, as in 0.3.0 | 10 | 19 |
| Int8 | All products in bfloat16, or in float32 | 12, 12 | 36, 66 |
| Float16 | Int8 | 5 | 21 |
| Float16 | Int8, with 8-bit differences | 3 | 22 |
| Float16 | The same, with one, two or three kinds of layer in bfloat16 | 2 or 3 in each of four choices | 22 to 25 |
| Float16 | Bfloat16 | 0 | 29 |

**Wrong guess: bfloat16 is enough.** With generated notes of seeds 3, 4 and 5, MaintNorm and Banking77, its largest errors were 0.99, 1.61, 0.36, 0.14 and 0.54 standard
deviations. Seed 4 had three above 1, on scalars that were 14 to 21% off. With the attention input in float32, it still had one. Float32 forward products gave 0.41 on seed 3
and 0.03 on seed 4, in 42 s.

Scoring only ill-conditioned steps again was not built. It needs the float32 copy as well, and a test that finds a jump of the loss which the rounded pass has missed.

**Fix.** Grants list only float16, which devices of every release follow. The forward products are float32, and the backward pass stays in int8. `pool.uses_int8_passes` restores both.
A server still accepts an int8 upload, such as one that was computed before an upgrade.

The pool that showed the bug, with the uploads that its grants list, now has no error above 0.05 standard deviations. Nor has the engine on seed 5, MaintNorm or Banking77.

**Tests.** `tests/engine/test_scalar_fidelity.py` bounds every scalar's error, and `test_round_matches_autograd` holds default scalars to the float32 tolerance.

**Cost.** The engine does about 2,400 tokens a core-second, against 4,900 to 5,300 with int8 passes. A step's upload grows from 35 to 66 kB, and the device's passes are float32, which
takes twice their time ([0210](../0210-int8-front.md)). The packed weights of Pythia-1.4b grow from 2.8 to 5.7 GiB.
