# The activation limit

**Problem.** Servers must reject hugely scaled uploads, but never an honest front, however long it has
trained. A front's weights only drift further, so a device that exceeds the limit once would stay excluded.

**Measurement.** Largest activation magnitude at cut 2 on 100 generated notes, after steps with random
scalars at a constant update size of 1e-4 (`experiments/front/activation_drift.py`). 290,000 steps are a month.

| Model | Base | 10,000 | 290,000 | 1,000,000 | 3,500,000 | Limit |
|---|---|---|---|---|---|---|
| Pythia-70m | 18.9 | 21.4 | 48.1 | 75.2 | 222.3 | 590 |
| SmolLM2-135M-Instruct | 289.8 | 285.6 | 235.5 | 251.7 | 310.7 | 12,000 |
| Pythia-1.4b | 48.5 | 48.3 | 48.8 | not run | not run | 1,600 |

| Option | Verdict |
|---|---|
| One constant for all models | Base magnitudes differ 15-fold among these three. |
| 4 or 8 times the base magnitude | Rejects an honest Pythia-70m front within a year. |
| 32 times the base magnitude (chosen) | Admits a year of steps with a margin of 2.6, and rejects a base front scaled by 100. |

`prepare` finds the base magnitude without any text: one short note for each of the 384 lowest token ids,
which include the delimiters, and one long random note. On all three models this is at least 97% of the
magnitude on generated notes. A model whose activations overflow float16 at the cut is refused.

**Open.** Real scalars add a systematic drift to the random one; that was not run at these lengths. A much
larger `step_ratio` reaches the limit sooner, and `max_activation` can then be raised in job.toml.
