# Rank-one directions against biases and norms only

**Problem.** In journal/0004, training only biases and norms did as well as rank-one directions for 3,000 steps. With
1/500 of the state, it would make replay and snapshots nearly free. Does it hold for longer?

**Measurement.** The method of journal/0032; changes from the base front in nats / accuracy points. A scale multiplies
both the perturbation and the update. A vector scale of 10 gives scalars of the same RMS as rank-one directions.

| Direction, with the bounded rule at distance 0.007 | 2,000 steps | 8,000 steps | 50,000 steps |
|---|---|---|---|
| Rank-one matrices and vectors (chosen) | -0.093 / +5.0 | -0.157 / +6.3 | -0.236 / +7.1 |
| Vectors only, scale 10 | -0.092 / +5.1 | -0.131 / +5.9 | -0.183 / +6.8 |
| Vectors only, scale 16 | -0.081 / +5.0 | -0.135 / +5.7 | |
| Rank-one, and vectors at scale 10; distance 0.0055 | -0.079 / +4.3 | -0.145 / +6.0 | |

On the 8 devices of `docs/device-learning.md`, after 8,000 steps, vectors alone gain 0.151 nats and 4.8 points, and
rank-one directions 0.202 and 7.7 (`fixed_back.py --matrix-scale 0 --vector-scale 14` in `experiments/step_rule/`).

**Decision.** Rank-one. Vectors alone miss the target of 5 points, and the difference in loss grows with the step count.
They lost less when the back changed (0.5 points against 2.9), but still ended lower: 78.4% against 79.0%.

**Wrong guess.** We expected a few sharp tensors, such as queries and keys, to cause most of the scalar's noise, so that
per-tensor scales would help. `tensor_gradients.py` shows that each matrix causes 4% to 22% of the variance, and that
signal is 12% to 22% of it in every tensor. With the constant rule at 8,000 steps, uniform scales gave -0.161; leaving
out the attention inputs -0.133; mostly output matrices -0.096; and mostly MLP inputs +0.025. Those three had 1.5 to 3
times the step size, and were not tuned further.
