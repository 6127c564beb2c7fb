# A stronger reference for Pythia-1.4b

**Problem.** 0291 compared the service with AdamW at one rate. The target is 1.5 points from tuned full training, and Muon is the best reference of the smaller models.

Each row is one seed on 100,000 tokens of MaintNorm, scored on 24,602 held-out tokens.

| Training | Accuracy | Loss |
|---|---|---|
| Full training, `muon:0.00035:2048` | 52.54% | 2.686 |
| Full training, `adamw:0.00006:512` (0291) | 52.12% | 2.708 |
| The service's average, with gradients of 6 levels (0291) | 51.54% | 2.823 |

Muon's rate is the reference model's best one for batches of 2,048 tokens, 7e-4, divided by the square root of the ratio of the widths.

**The reference is still not tuned.** We had planned three rates, but this run took 77 minutes on about four cores, and 28 GiB. SmolLM2's accuracy differs by 4 points
across its grid, so the gap is a lower bound.
