# The quality table on the final numerics

**Problem.** Three rows of 0273 preceded the code that they described. The kernels, the peak rates and the stale share (0390) have changed since.

**Method.** One run of `python -m benchmarks.training_quality --cores 24` from a copy of commit b7503ad, with seed 0. No case was repeated. The jobs of `gcide` and
`large-rounds` were prepared before 0390, and their `job.toml` was edited to equal a new job's. Cells are accuracy (loss), and the references are those of 0273.

| Case | Notes | Tokens | Service | Reference | Gap | Limit | Rounds | Generated | Warnings |
|---|---|---|---|---|---|---|---|---|---|

These cases have no result on that commit, and the docs keep their figures of 0262 and 0273: `large-rounds`, `gcide`, `one-large-device`, `smollm2`, `four-turns`, `first-site-stops`, `late-maintnorm`, `late-banking77`, `maintnorm`, `wrong-labels`, `many-small-devices`.

The longest finished case took 0 minutes.

## An earlier run

Seven cases also ran on ce833d9, before the new rates and the sampled head gradient. Their gaps show the spread between runs.

| Case | Gaps |
|---|---|
| `maintnorm` at 30,000; 300,000 | -0.34; 0.05 |
| `four-turns`: MaintNorm; Banking77 | 1.06; 1.00 |
| `first-site-stops`: MaintNorm; Banking77 | 2.28; 0.52 |
| `late-maintnorm`: Banking77; MaintNorm | 2.62; 1.11 |
| `wrong-labels` | -0.13 |
| `many-small-devices` | 0.49 |
| `smollm2` | 0.47 |
