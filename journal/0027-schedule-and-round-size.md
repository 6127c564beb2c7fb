# Learning-rate schedule and round size

**Problem.** One set of defaults must serve rounds of 4 to 2,000 steps and budgets of 300,000 to 60M tokens.
Muon's update has the same size for any gradient. The method is that of 0025.

## Rate

The factor on the peak rates is `sqrt(min(1, round_tokens / reference))`, with
`reference = 8,192 * sqrt(budget / 1M)`, times a linear warm-up and decay.

| GCIDE, 1.2M tokens | About half the rate | Default | About twice the rate |
|---|---|---|---|
| 24 steps a round | 40.4 | 40.6 | 40.1 |
| 180 steps a round | 40.2 | 40.3 | 40.0 |

At 280,000 tokens the optimum is flat: on MaintNorm, matrix rates over a range of 8 times and vector rates over
a range of 100 times all gave 48.3 to 48.8. Warm-up of 1% or 20%, a constant phase before the decay, a convex
decay, and rates that depend on a layer's depth or role were within noise too.

A fixed reference size was the first design. By arithmetic, 60M tokens in rounds of 32 steps would then move
weights by a random walk several times their own size. The dependence on the budget follows from that estimate
and the two budgets above. Small rounds were not run beyond 1.2M tokens, nor anything here beyond 8M.

## Fewest rounds

| Rounds in 280,000 tokens | 2,200 | 270 | 135 | 68 | 34 |
|---|---|---|---|---|---|
| MaintNorm (full training: 49.6) | 49.1 | 48.8 | 48.8 | 48.4 | 47.9, without momentum |
| Banking77 (47.6) | 47.4 | 47.6 | 47.6 | 47.6, momentum 0.7 | 47.2, without momentum |

That suggested `min_round_count = 128`, which was wrong for larger budgets. MaintNorm and Banking77 hold 104,000
and 149,000 tokens, so peak-sized rounds were measured on 8M tokens of GCIDE and of generated notes
(`docs/training-quality.md`). With 128 rounds the gaps were 2.0 and 1.1 points. The default is now 256, which
gives 1.1 and 0.7. More rounds would probably close the gap further; that was not run.

## One device alone

Held-out loss rose sharply when one device trained alone. With the square-root rule, a token in a round of one
step has 5.7 times the influence of one in a round of 32, and momentum forgets the fleet within 10 steps. A round
below `linear_round_tokens` now takes a proportional fraction of the rate and of the momentum's decay.

| `linear_round_tokens` | Change from 79.0 after 20 steps alone | After 100 |
|---|---|---|
| 1, the earlier rule | -3.9 | -9.6 |
| 256 | -1.7 | -8.6 |
| 512 | -0.9 | -6.8 |
| **512, with device diversity** (from 78.6) | 0.0 | -0.1 |

Round size alone cannot distinguish one device from many that arrive one at a time. The fraction is therefore also
multiplied by the round's device diversity: the mean number of steps since each device's previous step, divided by 32
and capped at 1. With 4 random devices of 32 in each round, MaintNorm reaches 49.1 with the earlier rule, 49.1 with
`linear_round_tokens`, and 48.8 with both. The cost is that a job in which only a few of many devices have notes left
learns those notes slowly; that case was not measured.

## Passes over the notes

On generated notes, the base front reaches 80.0 after 0.85 passes, 80.1 after 1.5 and 79.3 after 3.3, where full
training at a lower rate holds 80.4. The back has no regularization, so a job that repeats a corpus with little
left to learn overfits it. No remedy was tried.
