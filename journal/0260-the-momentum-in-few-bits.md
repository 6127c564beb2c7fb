# The momentum in few bits

**Problem.** An update carries its tile's optimizer state (0250). With an int4 update and an int8 momentum that is 12.1 bits a weight
instead of 4.1, in every broadcast and in the log. The goal was about 5 bits in large rounds, and at most 8.1 at light load.

**Method.** A PyTorch optimizer on the engine's gradients, behind a frozen front; `experiments/optimizer/momentum_encodings.py` is its
condensed form. The proxy is Pythia-14m, with tiles of 128 x 128 and blocks and ranks a quarter of the reference model's. Cells are the
average's held-out loss, with one seed and the same order of notes. Bits are those of the reference model's update and state together.

## Large rounds

GCIDE, 21,000 tokens a round, with whole tiles and the dominant direction damped (0262). The proxy ran 2M tokens, and Pythia-70m 1M.

| State | Update's levels | Bits | Proxy | Pythia-70m |
|---|---|---|---|---|
| The optimizer of 0.2.0, float32 momentum | 16 | 36 | 3.561 | 3.148 |
| Float32 momentum | 16 | 36 | 3.433 | 3.107 |
| Float32 momentum | 4 | 34 | | 3.118 |
| No momentum | 16 | 4.1 | 3.948 | |
| The update is an average of orthogonalized gradients | 16 | 4.1 | 3.674 | |
| That, orthogonalized again | 16 | 4.1 | 3.615 | |
| The update times the new gradient's symmetric polar factor | 16 | 4.1 | 3.554 | |
| Rank 16, and the update with fitted row and column scales | 16 | 5.1 | 3.530 | 3.168 |
| The same with rank 64 | 16 | 8.1 | 3.502 | |
| The same with rank 16, and a residual of 2 levels | 16 | 6.1 | 3.509 | |
| The same with a residual of 4 levels | 16 | 7.1 | 3.468 | |
| Rank 16 and 16 levels | 4 | 7.1 | 3.441 | |
| Rank 16 and 4 levels | 16 | 7.1 | 3.478 | |
| **Rank 16 and 4 levels** | **4** | **5.1** | **3.481** | **3.137** |
| Rank 16 and 6 levels | 3 | 5.5 | 3.468 | |
| Rank 16 and 6 levels | 2 | 4.9 | 3.486 | |

With 0.2.0's optimizer, the fitted update alone raised the proxy's loss from 3.561 to 3.639. With blocks of 128 rows and plain momentum, a
least-squares factor for each block raised it from 3.507 to 3.567, although the damping, which hides the dominant direction from that fit, may be the cause.

## Small rounds

Banking77 on the proxy, with 0.2.0's optimizer.

| State | Update's levels | 1 step a round, 30,000 tokens | 4 steps, 60,000 | 32 steps, 150,000 |
|---|---|---|---|---|
| Float32 momentum | 16 | 3.110 | 2.825 | 2.601 |
| The fitted update | 16 | | 2.811 | |
| **Rank 16 and 16 levels** | 4 | 3.123 | 2.828 | |
| Rank 16 and 6 levels | 4 | 3.348 | | |
| Rank 16 and 4 levels | 4 | | 2.854 | 2.622 |

A round of one step has a momentum of 0.99, so the state must survive about a hundred roundings.

## Decision

The update has 4 levels (2.1 bits). The momentum has the format of 0261, with 4 levels (3.1 bits) from 4,096 tokens a round and 16 levels (5.1 bits)
below. Each matrix names its encoding, so the width may change in any round, and a state of an earlier release decodes as before. Tiles narrower than 128
keep int4 and int8, and Adam keeps bfloat16. Stored settings of `int8` and `int4` now mean the widest format, so stored jobs gain too.

Production kernels on Pythia-70m; accuracy (loss):

| Corpus, steps a round, tokens | 0.2.0 | With 0260 to 0262, 16 levels | With 4 levels |
|---|---|---|---|
| MaintNorm, 1, 20,000 | 41.18 (3.635) | 41.19 (3.605) | |
| Banking77, 4, 60,000 | 44.82 (2.507) | 44.93 (2.471) | |
| Banking77, 32, 150,000 | 47.72 (2.282) | 47.74 (2.269) | 47.76 (2.272) |
| GCIDE, 80, 800,000 | 40.01 (3.109) | 39.91 (3.103) | 40.04 (3.108) |

In the third row, int4 updates gave 2.267, and the encodings without the damping of 0262 gave 2.280.

## Wrong guesses

- The update was expected to be a free momentum, at least in large rounds. It is the reverse: it is as good as the real one in rounds of
  4 steps (2.467 against 2.500 on Pythia-70m), and worse than 0.2.0 in large ones. An orthogonalized matrix has lost the singular values, and in
  large rounds the momentum must cancel oscillating gradients exactly.
- Large rounds were expected to need little momentum. Without it they lost more than small ones.
- The bits were expected to belong in the update. Its rounding errors are independent from round to round, so 2 bits cost little, and the momentum needs them more.
- Rounding to 4 levels shrinks the momentum by 12%. Restoring its norm, or raising the decay from 0.85 to 0.92, made the loss worse.
