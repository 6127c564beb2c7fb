# The tile optimizer

**Problem.** The back must come within a point of full training without the embedding and the first two
blocks. Its optimizer state goes to three disks in every round, and its CPU time is a fixed cost of a round.

**Method.** Frozen fronts, 280,000 tokens, accuracy on a validation split (15% of the training rows, at most
1,500). GCIDE is 1.2M tokens of dictionary paragraphs, none repeated. One seed unless stated. Seeds differ
by up to 0.4 points, so a smaller difference is not reliable. Every row is in
`experiments/optimizer/results/server_optimizer.txt`.

## Muon, with and without momentum, against AdamW

Production code. AdamW had one learning rate here; 0003 tuned it.

| Optimizer | MaintNorm, 32 steps a round | 4 steps | Banking77, 32 steps | 4 steps | GCIDE, 180 steps |
|---|---|---|---|---|---|
| Full training, best Muon run | 49.6 | | 47.6 | | 41.0 |
| Full training, AdamW | 48.8 | | 47.2 | | 40.4 |
| **Muon, momentum 0.85** | 48.8 | 49.1 | 47.6 | 47.4 | 40.3 |
| Muon, no momentum on block matrices | 48.2 | 48.0 | 47.3 | 44.9 | 40.1 |
| AdamW | 47.4 | | 46.5 | | 38.3 |

Momentum stays. Without it, no learning rate from half to twice the default brought Banking77 above 45.4 in
small rounds, and every job has small rounds at night. `matrix_momentum = 0` is a switch.

## Each change alone

| Change | MaintNorm | Banking77 | GCIDE | Kept |
|---|---|---|---|---|
| Muon instead of AdamW on the head | +0.5 | +0.4 | +0.3 | Yes; it also needs one moment, not two |
| Equal column norms before Newton-Schulz | 0.0 to +0.4 | +0.5 | +0.2 | Yes |
| Equal row norms as well | 0.0 to +0.2 | 0.0 | 0.0 | No |
| No momentum on the head | -0.1 to -0.6 | -0.2 | -0.3 | No |
| Raw gradients instead of unit norm per tile | +0.3 | | | No; the norm bounds one round's influence |
| Adam's or a per-row second moment on top of Muon | +0.3 to +0.5 | | | No; within noise |
| Removing only the dominant singular direction | -2.1 | | | No |
| Blocks of 512 rows instead of 128 | +0.1 | | -0.2 | No |
| 64 rows, 4 iterations instead of 5 (two seeds; GCIDE one) | -0.1 | +0.1 | -0.3 | No |
| 64 rows, 3 iterations | -0.2 | -0.1 | | No |
| 32 rows, 4 iterations | -0.2 | -0.3 | | No |
| 3 iterations with steeper polynomials | | | -0.5 | No |

MaintNorm's reference run in the prototype was its lowest of three seeds, which flatters the small gains. The
default of 128 rows and 5 iterations costs as much as 10 steps a round, shared by all servers. Halving that is
not worth 0.3 of a margin of 1 point.

The head's input has a mean of 7 per feature, so its gradient is dominated by one direction. That is the likely
reason why orthogonalizing it helps.

## Failures and wrong guesses

- The first sweep, at 1,024 tokens a round, showed no cost of dropping momentum, and a stateless optimizer
  was built. Rounds of 4 steps refuted it.
- The lower learning rate of attention keys (0012) helps full training more than the service: AdamW went from
  47.4 to 48.8 on MaintNorm, and Muon from 46.6 to 47.5 on Banking77. The reference uses it. Without it the
  service would appear to beat full training on Banking77.
- Three prototype runs ended in NaN. In the one that was traced, a finite gradient of the head gave a non-finite
  update in round 1,522. When the squares of a block underflow, as for tokens that never occur, its norm is
  underestimated and Newton-Schulz diverges. A test reproduced that in the production kernel with denormals
  flushed. The norm now has a floor of 1e-12.
