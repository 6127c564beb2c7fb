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
