# Whitening the adapters' inputs

**Problem.** Adapters ended 3.2 to 4.7 points behind training every weight (1720), against a target of 1.5. They had also never run at their pool's round size, which is
16,800 tokens on 24 servers. There the training loss oscillated between 4.3 and 5.0 in the first rounds, on Pythia-70m and on Pythia-160m.

**Method.** GCIDE in rounds of 16,384 tokens, with rank 64, frozen fronts, the same notes and one seed (1900). *PyTorch* rows derive the factors' gradients from the engine's
(`adapter_preconditioning.py`), and the others use the engine's adapters. Cells are the average's held-out accuracy (loss).

To whiten, take a layer's inputs on the base model, and shrink their largest singular directions to the size of the next one. With that matrix `P`, the down factor starts as `random P`,
and its update is `Muon(gradient P) P`. Muon alone equalizes only the 64 directions of the gradient, and those are the largest inputs.

| Pythia-70m, 330,000 tokens; the rate is 4e-3 unless stated | Accuracy (loss) |
|---|---|
| Every weight | 36.4 (3.37) |
| Plain adapters | 33.6 (3.59) |
| At 2e-3 | 33.5 (3.58) |
| Shrinking the gradient's 16 dominant directions, as wide tiles do (0262) | 33.2 (3.69) |
| PyTorch: an initial down factor of norm 0.15 | 33.2 (3.59) |
| PyTorch, with a quarter of the directions from 4,096 tokens of notes: only the start is whitened | 33.4 (3.61) |
| Only the updates | 33.9 (3.56) |
| Both | 35.3 (3.47) |
| Both, from 2,048 random tokens | 34.9 (3.49) |
| The engine: 128 directions from 1,024 random tokens, and int8 updates | 34.6 (3.50) |
| The same from Zipf-distributed tokens | 34.7 (3.50) |
| The same at 6e-3 | 34.1 (3.58) |
| With int4 updates, as before | 34.6 (3.50) |
| **That at 2.8e-3** | **34.6 (3.50)** |

With rank 16 and rounds of 8,192 tokens, PyTorch gave 32.9 (3.63) without whitening, 33.7 (3.59) with it at 8e-3, and divergence at 1.6e-2. Whitening the up factor's gradients too gave 33.8 (3.57).

| The engine | Every weight | Plain, at 4e-3 | Whitened, at 2.8e-3 |
|---|---|---|---|
| Pythia-70m, 330,000 tokens | 36.4 (3.37) | 33.6 (3.59) | 34.6 (3.50) |
| 1M | 40.2 (3.09) | | 38.4 (3.22) |
| 2M | 42.2 (2.95) | | 40.1 (3.08) |
| Pythia-160m, 330,000 tokens | 39.7 (3.13) | 36.1 (3.38) | 38.8 (3.15) |
| 610,000 | 41.8 (2.96) | | 40.9 (3.01) |
| Pythia-70m, 100,000 tokens in rounds of 1,024 | | 32.5 (3.69) | 32.9 (3.64); at 4e-3, 32.7 (3.67) |

**The gap to every weight is 0.9 points on Pythia-160m, and 2.0 on Pythia-70m,** where the target is still missed. Tuned full training is up to 0.9 points further ahead, so the target is not shown on Pythia-160m either.
The gap shrinks with the model's size, but Pythia-1.4b's accuracy was not measured with whitening, nor were the scalars' errors or any other rank.

## Decision

`prepare` stores 128 directions for each tile of a down factor, and the whitened initial factor, in `adapters.safetensors`. The rate falls to 2.8e-3, since it is as good as 4e-3 and further from the oscillation.
The exchange and the stored state keep their formats and sizes. Pythia-1.4b's directions take 81 MB of memory as float16. Factors of rank 128 or more no longer shrink their gradient's dominant directions.

| Not built | Why |
|---|---|
| Directions from the user's notes | About 0.35 points, but `prepare` has notes only when it trims the vocabulary, and every server would store values derived from them. Notes that the model generates are the next thing to try. |
| A quarter of all directions | About 0.3 points, for 500 MB at Pythia-1.4b. |
| Merging at intervals | It learned less (1720), and the state would again be 4.8 GB. |
| Rank 128 as the advice | It needs 8.1 GiB instead of 7.4, so it does not fit a machine of 8 GiB. |

**Wrong guesses.** Whitening was expected to allow a higher rate; it does not. Either half of it was expected to give about half of the gain, and int4's rounding to undo it.

## On a pool

One server trained Pythia-70m with rank 64 and `--heldout`, for 40,000 tokens of MaintNorm from 24 real devices and then 80,000 of Banking77. Rehearsal began 12 rounds after the change, and generated 27,000 tokens.
MaintNorm's accuracy on 400 held-out notes fell from 52.1 to 47.0, and the held-out curve, which samples 256 of them, showed 52.0 and 47.1. No run without rehearsal was made. `prepare` took 2.1 minutes for Pythia-1.4b on two busy cores.
