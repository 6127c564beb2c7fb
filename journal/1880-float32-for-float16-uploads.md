# A float32 plus pass for float16 uploads

**Problem.** A scalar must be as exact as with float32 products on float16 uploads. With the uploads of 0.3.1's devices, the int16 products reached 0.31 and an RMS of 0.0113
standard deviations, against 0.22 and 0.0091 (1621).

**Cause.** Float16's rounding alone takes that whole allowance, and the products' errors are independent of it, so they add. Nearly all of them come from the plus pass, half from
its inputs and half from the weights. The difference's variance is 1% of the upload's (1621). So only the plus pass of those steps needs more bits, but in both operands.

| Option | Units of products; 6 today, 10 in 0.3.1 | Why not |
|---|---|---|
| A second int16 product of the inputs' remainders | 8 | It leaves the weights' half. |
| The same, and a byte copy of the weights' remainders | 9 | 1.2 GB for Pythia-1.4b, and about 40% more repacking in every round |
| A packed float32 copy, from the first float16 upload on | 8 | 4.8 GB that one old device could add to a running server |
| **Float32 products on the unpacked tiles** | 8, and reading the tiles | |

Only the last was built. The others' figures are calculations.

**Design.** `unrounded_products` gathers a microbatch's float16 rows, and multiplies them by one tile at a time. `load_tile`, which repacking uses too, adds the staged updates to a copy of
the tile, so the result does not depend on when a commit arrives. The other rows, the differences and the backward pass are unchanged. A microbatch without such rows only tests a flag.

**Stale steps** read the previous version, which a commit would overwrite. Forbidding them would have ended a round's stale steps at the first old device, and restarting the round
would have wasted up to a quarter of it. Instead, such a round takes the hold that checkpoint readers use, until its stale microbatches finish. A commit in that time is
deferred, and never waits. If the version is already gone, the stale steps end before the first float16 one. Deep verification holds the version in the same way.

## Results

Largest error and RMS with float16 uploads, against float64 on unrounded passes. The first three samples existed before the change, and none was used to choose anything.

| Sample | Before | Now | Float32 precision |
|---|---|---|---|
| Generated notes, seed 4 | 0.147; 0.0070 | 0.145; 0.0067 | 0.139; 0.0067 |
| Seed 6 | 0.126; 0.0069 | 0.118; 0.0066 | 0.122; 0.0065 |
| Seed 8 | 0.165; 0.0062 | 0.084; 0.0052 | 0.089; 0.0052 |
| Seed 11 | | 0.161; 0.0059 | 0.166; 0.0060 |
| Seed 9, after 1,600 training steps | | 0.125; 0.0050 | 0.115; 0.0048 |
| MaintNorm | | 0.033; 0.0050 | 0.031; 0.0049 |
| SmolLM2, Banking77 | | 0.164; 0.0239 | 0.163; 0.0238 |

The samples of 1621 were not kept, so its worst one could not be repeated. SmolLM2 exceeds the RMS of 0.008 in any precision, because the device has discarded those bits.

**Cost.** On Zen 5, a round of only float16 steps takes 1.5 times the CPU time of one in `int14_10`, and 0.95 times that in 0.3.1. With 10% of them, it takes 1.14 times, because each microbatch
that has one reads all tiles. Calibration now uses `int14_10`, so a start does not pay that.

**Not covered: adapters.** A frozen matrix exists only as int16 codes, so float16 uploads to such a job keep both errors. A 16-bit copy would add 2.4 GB to Pythia-1.4b's 7.9 GiB, and reading the
file instead would let one old device stall a server whose page cache cannot hold it.

**Tests.** `test_unrounded_products.py`, and the two tests of float16 steps in `test_stale_steps.py`.
