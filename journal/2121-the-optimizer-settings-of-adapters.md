# The optimizer's settings for adapters

**Problem.** Whitened adapters are 2 points behind training every weight on Pythia-70m (1903). Only their common rate had been tuned.

**Method.** That of 1903: the engine's adapters of rank 64, GCIDE in rounds of 16,384 tokens, the same notes and one seed.

| Pythia-70m, 340,000 tokens | Accuracy (loss) |
|---|---|
| The defaults | 34.73 (3.490) |
| The head's rate at 7e-3 instead of 2.8e-3 | 34.62 (3.502) |
| The vectors' rate at 1e-2 instead of 3e-3 | 34.63 (3.492) |
| Momenta of 0.7 and 0.75 instead of 0.85 and 0.9 | 34.73 (3.492) |

None gained anything, so no default changed. Separate rates for the two factors are untried.

**The target of 1.5 points for Pythia-1.4b is still not shown** at this round size. 2M tokens of it need about 18 core-hours, and full training more.
A full-training reference for Pythia-160m was stopped after a tenth of its 335,000 tokens, for lack of CPU time.
