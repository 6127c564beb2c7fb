# The average's window

**Problem.** The average had a time constant of a quarter of the job, up to 2.5 billion tokens. That caused three faults.

1. An export of an old job was days behind the live weights. It must have 90% of their gain on new text within 30M tokens.
2. A round's increment was lost to rounding: at an age of 10 billion tokens, 92% of the values kept their bits over 40 rounds.
3. A site that starts at 70% of a job ended up to 4.4 points below full training, against a limit of 2.

**Rule.** The time constant is `min(T / 8, 5M)` after `T` tokens. The average moves whenever the integral of its inverse passes a
multiple of 1/1,024, so no move is smaller than 0.1%. It still depends on tokens alone, and no format changed.

## The limit of 5M tokens

An average with the time constant `w` lags by `w`. A gain that grows like the square root of the tokens then loses `w / 60M` of itself at
30M, so 5M keeps 91%. Real gains grow more slowly. At the peak rate, 5M tokens are still about 25 rounds, which 0101 found enough.

`average_lag.py` trains the reference model on MaintNorm, sets its age to 10 billion tokens, and then trains on Banking77. To save time, each round
of about 1,000 tokens counts as 200,000 in the schedule, so its gradients are noisier than real ones. Cells are held-out accuracy (loss) on Banking77.

| Tokens counted | Live weights | Average | The average's share of the gain in loss |
|---|---|---|---|
| 0 | 9.0 (7.11) | 9.7 (6.84) | |
| 10M | 42.0 (2.69) | 41.5 (2.74) | 93% |
| 20M | 44.3 (2.49) | 45.6 (2.43) | 95% |
| 30M | 45.5 (2.39) | 47.9 (2.29) | 97% |

Each share is measured from that column's own start. The average is the better model from 20M on.

**Cost.** The long window also kept sites that were off shift, even in a pool too busy to rehearse. Now only rehearsal keeps them, and
`average_window_tokens` sets the trade. Rehearsal must freeze its teacher before the average forgets, so its own window is at most 4% of that setting.

## Rounding

A round of 32 tokens against 5M has the weight 6e-6. A norm's weight near 1 that is 2e-4 from its average would move it by 1e-9, a fiftieth of
float32's half spacing.

| Option | Assessment |
|---|---|
| Store the average minus the weights | No loss at any weight, but it changes snapshots, backups and digests. Not built. |
| A compensation term for each value | 4 more bytes a weight, in memory and in snapshots. Not built. |
| **Move at intervals, as the decay does (0224)** | Chosen. The newest 4,883 tokens at most are in the live weights only. Below 250,000 tokens, every round of 32 moves the average. |

## The late site

`average_windows.py` stores the mean weights of each 40th of one run, and scores any rule afterwards. The runs had 400,000 tokens, frozen fronts,
rehearsal and one seed. Cells are the accuracy (loss) on MaintNorm; on Banking77.

| `average_power` | Banking77 has the last 30% | MaintNorm has the last 30% | Four turns each, Banking77 last |
|---|---|---|---|
| 3, the earlier default | 48.4 (3.10); **43.4** (2.63) | **44.3** (3.23); 47.3 (2.44) | 47.4 (3.09); 47.2 (2.37) |
| 5 | | | 47.1 (3.15); 47.2 (2.37) |
| 6 | 47.5 (3.24); **45.0** (2.51) | **46.1** (3.03); 46.1 (2.56) | |
| 7 | | | 46.9 (3.20); 47.2 (2.37) |
| 10 | 47.1 (3.31); **45.3** (2.48) | **46.6** (2.97); 45.4 (2.64) | 46.5 (3.27); 47.2 (2.38) |
| 20 | 46.4 (3.39); **45.3** (2.47) | **46.8** (2.97); 44.7 (2.71) | |
| 3, restarted when the second site starts | 46.9 (3.34); **45.3** (2.47) | **46.8** (2.97); 45.2 (2.67) | |

The lag costs the late site 1.9 to 2.5 points, and a power of 7 recovers most of that. It costs the site that stopped about 1 point, of a margin of 4, and
four turns 0.5. With one kind of text, 0165 found the powers 4 and 8 equal on new notes, and 8 up to 0.4 worse on repeated notes or after only 30,000 tokens.

**Rejected: restarting the average when the mix of sites changes.** It is no better than a fixed power of 10. It would also make the schedule depend on
replicated per-site state, which deep verification would have to repeat.
