# The accuracy of adapters

**Problem.** Plain adapters of rank 16 were 2.0 points behind tuned full training on Pythia-1.4b (1303). The target is 1.5, and a pool's rounds are ten times those batches.

**Method.** `experiments/training_quality/adapter_variants.py` derives each variant's gradient from the engine's gradient of the merged weights, and uses the service's schedule
and average, with frozen fronts and one seed. Pythia-70m has a quarter of Pythia-1.4b's width, so its rank 16 corresponds to 64. The text is GCIDE, which never repeats, in rounds of 8,192 tokens.

| Pythia-70m, 300,000 tokens | Accuracy (loss) |
|---|---|
| Every weight | 36.5 (3.36) |
| Rank 16, AdamW at 2e-3 | 29.4 (3.90) |
| Rank 16, Muon at 1e-3, **2e-3** and 4e-3 | 30.1 (3.84), **31.7 (3.70)** and 32.7 (3.63) |
| The bold row, with rank 32 | 33.2 (3.59) |
| With rank 128 for the head | 32.4 (3.71) |
| With the whole head | 32.7 (3.62) |
| Starting from the first gradient's dominant input directions | 31.2 (3.75) |
| Those directions as a fixed down factor of rank 32 | 31.9 (3.73) |
| A fixed down factor of rank 16, merged and replaced by the gradient's directions every 8 rounds | 30.2 (3.87) |
| Rank 16 at 4e-3, with both factors merged and drawn anew every 12 rounds | 31.9 (3.70) |

Muon gains 2.4 points over AdamW at the same rate, which was not tuned for AdamW. Nothing else paid for its cost: a larger head gained about as much as a higher rate, and a merge throws away the directions that the down factor has learned.

The remaining runs use the engine's own adapters (`adapter_training.py`), with their encodings. Those agreed with the derived gradients: 32.66 against 32.70.

| Pythia-70m | 300,000 tokens | 1M | 2M |
|---|---|---|---|
| Every weight | 36.5 (3.36) | 40.4 (3.07) | 42.4 (2.92) |
| Rank 16 at 4e-3 | 32.7 (3.63) | 36.2 (3.37) | 37.7 (3.25) |
| Rank 32 at 4e-3 | 34.1 (3.54) | 37.4 (3.28) | 39.2 (3.15) |
| Rank 32, damping the dominant directions as 0262 does for wide tiles; at 4e-3 and 8e-3 | 33.8 (3.58) and 33.3 (3.63) | | |

At 8e-3, rank 16's training loss oscillated between 4.4 and 5.0, and the run was stopped. **Wrong guess:** that the dominant input directions caused that; damping them gained nothing.

## The real model

99,000 tokens of MaintNorm in rounds of 1,040 tokens, scored on 24,602 held-out tokens. The first three rows are from 0450 and 1303.

| Pythia-1.4b | Accuracy (loss) |
|---|---|
| Full training, tuned | 52.5 (2.69) |
| The service, every weight | 51.6 (2.78) |
| Rank 16, AdamW | 50.5 (2.84) |
| **The engine, rank 64 at 4e-3** | **51.45 (2.78)** |

That was the only rate tried, and it was chosen on Pythia-70m. The run had tiles of 512 columns. With the wider tiles of 1721, the training loss of its first 21 rounds was within 0.03, and Pythia-70m gave 32.62 instead of 32.66.

## Decision

Rank 64, with both factors trained by the engine's Muon at 4e-3, random signs at the start, and no merging. **The target of 1.5 points is met on MaintNorm with the real model, at 1.1. It is missed on the smaller model:**
4.7 points behind the service after 2M tokens of GCIDE, and the gap grows with the tokens. The small model is a pessimistic proxy, since it lost 7 points on MaintNorm in 1303, where Pythia-1.4b lost 1.1.
But Pythia-1.4b has not run with large rounds or for millions of tokens, which would take 18 core-hours, and a rank limits what varied text can teach.
