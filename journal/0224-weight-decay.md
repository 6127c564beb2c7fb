# Weight decay toward the base

**Problem.** Muon's update has the same size whatever the gradient, so directions that the loss does not constrain take a random
walk. Past the horizon, a round of 200,000 tokens has a rate of 1.4e-4, and a week at the peak rate has a million rounds. Pythia's
MLP weights have a root mean square of about 0.03. 0165 left this open for lack of a long run.

**Method.** `experiments/training_quality/long_drift.py` drives the production int8 engine on a GPT-NeoX of width 64, pretrained on
1.5M tokens of GCIDE. Rounds have 4 steps. Every 750 rounds, the notes change to those of another of 32 generated sites, in a cycle.
The walk's variance is proportional to `rate ** 2 * rounds`, so at a rate of 8e-4, 1,500 rounds stand for one horizon of 10 billion
tokens. 96,000 rounds then stand for 3M real ones, or three weeks at 11,000 steps/s. A probe trains a copy for 750 rounds on
Banking77, which the job never saw, and gives its held-out accuracy (loss). One seed; the decay was applied by the script.

| Decay of matrices; of biases and norms | Rounds | Probe | MLP input weights, standard deviation | Input biases | int8 scalars' correlation with float32's | Training loss, last cycle |
|---|---|---|---|---|---|---|
| None | 0 | 54.4 (1.64) | 0.065 | 0.10 | 0.9999 | |
| | 6,000 | 55.1 (1.66) | 0.23 | 0.54 | 0.9997 | 0.76 |
| | 24,000 | 53.4 (1.76) | 0.45 | 1.06 | 0.9981 | 0.69 |
| | 48,000 | 52.1 (1.81) | 0.65 | 1.42 | 0.9963 | 0.63 |
| | 96,000 | 50.4 (1.89) | 0.98 | 2.07 | 0.9943 | 0.59 |
| **To the base; to the base** | 6,000 | 56.0 (1.59) | 0.104 | 0.25 | 0.9998 | 0.77 |
| | 24,000 | 56.7 (1.57) | 0.104 | 0.26 | 0.9995 | 0.69 |
| | 96,000 | 56.3 (1.58) | 0.104 | 0.26 | 0.9995 | 0.67 |
| To zero; none | 24,000 | 58.8 (1.49) | 0.073 | 1.41 | 0.9996 | 0.66 |
| | 48,000 | 58.7 (1.50) | 0.073 | 1.76 | 0.9996 | 0.63 |
| To zero; to the base | 24,000 | 56.8 (1.57) | 0.082 | 0.30 | 0.9996 | 0.74 |
| To zero; to zero | 6,000 | 54.3 (1.69) | 0.093 | 0.26 | 0.9998 | 0.89 |

Without decay, the norms grow with the square root of time, the probe worsens steadily, and so does int8. The probe of a new job
is no worse than that of an old one with decay.

**Decision.** Everything decays toward the base, with `horizon_tokens` as the time constant. Only that constant was tried.

- The usual rule, matrices to zero and no decay of vectors, had the best probe, but is not bounded: the norms' gains and the biases
  grow to compensate. Bounding those removes its advantage.
- Zero is also a poor target for a real model. In Pythia's fifth block, the attention input's bias has a root mean square of 21, and
  the keys, at a twentieth of the rate, could hardly resist the decay. This is reasoning, not measurement.
- The decay costs memory of old text. The sites of the cycle return after 16 horizons, and without decay their training loss ends 0.07 lower.
- The base costs each server 4 bytes a weight.

**Mechanism.** The fraction travels in the update's header, beside the average's weight, and every member applies it with exactly
rounded operations. A tile's owner could instead have added it to the update, but with overlapping rounds its committed version
varies, so deep verification could not repeat it. One round of 500 tokens would decay by 5e-8, which float32 rounds away. The decay
therefore comes whenever the token count passes a multiple of a 1,024th of the horizon. Jobs below 9.7M tokens, and all with the
linear schedule, keep their bits.

**Not shown.** The tiny model's rounds are far noisier than real ones, and the equivalence by variance is an argument. The average
has the same rounding problem past the horizon: rounds of a few hundred tokens move it by about one unit in the last place.
