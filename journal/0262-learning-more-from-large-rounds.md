# Learning more from large rounds

**Problem.** At the pool's highest rate, 60M tokens are only about 230 updates. With 6,000 steps a round, 0.2.0 was 0.84 points behind full training, against
a limit of 1 (0223). Larger rounds, stale steps (0241) and fewer bits (0260, 0261) all cost more.

**Method.** That of 0260: held-out loss of the average, one seed, and a float32 momentum unless stated. The proxy has 2M tokens of GCIDE in 95 rounds, or 3M of
generated notes in 85. Pythia-70m has 1M of GCIDE in 48 rounds, or the same generated notes.

| Change, each on top of the kept ones above it | Proxy, GCIDE | Proxy, notes | Pythia-70m, GCIDE | Pythia-70m, notes |
|---|---|---|---|---|
| 0.2.0 | 3.561 | 1.164 | 3.148 | 1.125 |
| **Whole tiles instead of blocks of 128 rows** | 3.471 | 1.148 | | 1.121 |
| **The dominant input direction of the update, times 0.1** | 3.433 | 1.147 | 3.107 | |
| The 4 dominant ones | 3.425 | | | |
| A weight for each of the dominant ones, from its singular value | 3.432 | | 3.102 | 1.122 |
| The whole input spectrum, by an eigendecomposition | 3.428 | | | |
| The dominant output direction as well | 3.438 | | | |
| Equal row norms | 3.435 | | | |
| Six iterations with the coefficients of Polar Express | 3.441 | | | |
| Momentum 0.7; the same without Nesterov's term | 3.466; 3.440 | | | |
| Half the rates; twice | 3.447; 3.494 | | | |
| The head's rate doubled; the vectors' times 0.3 | 3.439; 3.438 | | | |

On the generated notes, the damping shows in accuracy instead: 68.10, 68.23 and 68.34 for the three runs of Pythia-70m. It also narrows the gap between the live weights'
training loss and the average's held-out loss from 0.14 to 0.09. A warm-up of 12 rounds instead of 4 lost 0.025 on the proxy at 43 rounds.

## Decision

- The update is `NS(D P) P`, where `P` multiplies each of the 16 dominant input directions by the square root of the smallest one's singular value over its own, and by at least 1/16.
  The layer's inputs are largest along those directions, so an update of Muon's uniform size overshoots there.
- Blocks have 256 rows from 16,384 tokens a round, and 512 from 65,536. Whole tiles also help small rounds (Banking77, 32 steps: 2.260 instead of 2.269), but they would double
  a cost that dominates at light load. By arithmetic, the rule adds at most about 4% to a round's CPU time.
- The peak rates fall by a third, as 0241 suggested, and `reference_round_tokens` from 36,000 to 16,000. A round below the peak keeps its rate.

| `reduce_tile`, one core of a busy machine | Time |
|---|---|
| One gradient, 128 rows | 5.7 ms |
| 24 gradients; 128, 256 and 512 rows | 9.9, 12.7 and 20.0 ms |

## Results with the production code

Accuracy (loss) on Pythia-70m, with everything of 0260 to 0262.

| Case | 0.2.0 | Now |
|---|---|---|
| MaintNorm, 32 steps a round, 30,000 tokens | 43.54 (3.410) | 43.70 (3.395) |
| The same at 300,000 tokens | 50.42 (3.064) | 50.39 (3.054) |
| GCIDE, 21,000 tokens a round, 1M tokens, 8 members; with int8 gradients, 39.77 (3.124) | 39.32 (3.148), from the prototype | 39.77 (3.128) |

## 60M generated tokens

`benchmarks/training_quality/large_rounds.py` with its defaults: 8,000 steps a round, 24 members that each compress their gradient, and 15% of the steps one version behind. The average has
`average_power = 7`. The earlier run of 0223 had 6,000 steps a round, one member, no stale step and `average_power = 3`. Each is one seed.

| Tokens | Now | 0.2.0 | Full training, along its schedule |
|---|---|---|---|
| 8M | 67.70 (1.196) | 67.84 (1.150) | 67.93 (1.111) |
| 16M | 68.55 (1.111) | 68.37 (1.111) | 68.85 (1.076) |
| 30M | 69.36 (1.070) | 68.83 (1.081), from 0241 | 70.08 (1.032), at 31.5M |
| 45M | 69.85 (1.046) | 69.59 (1.048), at 48M | 70.64 (1.008) |
| 60M | **70.22 (1.032)**; the live weights 69.47 (1.051) | 70.14 (1.031) | 70.98 (0.993) |

The gap is 0.76 points, with a quarter fewer rounds than before. At 60M the loss is only equal to the earlier run's, so the changes pay for the larger rounds, the stale steps and the fewer bits, and little more.
There was CPU time for one such run, so they were not separated at this size, and the lower rate was not tuned again for the new optimizer. A momentum of 16 levels (0.04 of loss on the proxy, for 2 bits) and the
rate are the first things to try. Rounds of 10,000 steps were not run.

**Wrong guess.** The proxy gained 0.13 of loss on GCIDE, but Pythia-70m only 0.04 there, and less on generated notes.
