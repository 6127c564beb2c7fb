# Optimizer state in memory

**Problem.** A round writes the same bytes whatever its size, so 28 steps/s on 3 servers wrote 13.8 GB in 40 s. Of a round's
26 MB on each server, the optimizer state was about 16, the updates 8, and the snapshots' share 2.

| Option | Verdict |
|---|---|
| Write the state with each snapshot, and return to it after a crash | Not built. Momentum that is many rounds old is no better than none, and the ledger and deep verification would need a second kind of reset. |
| Keep it only on its owner | Not built. Saves 5% of the traffic of 24 servers, but every failure would reset tiles, and the warning would lose its meaning. |
| Keep it in the memory of the three holders, and write it at a planned stop (chosen) | Failures of one or two servers and planned restarts lose nothing. Otherwise the existing reset applies (0113), which deep verification repeats exactly. |
| Snapshots by bytes logged | Not built. Every round with steps logs the same bytes, so the count already measures them. A log 3.5 times as long would save a further 13 to 22%, and a restart would replay 3.5 times as much. |

**No waiting.** An owner used to ask for 20 s, because a restarting holder had the state on disk. It now resets a tile as soon as each
holder has answered that it has none, or has stopped. Only a holder that is alive but silent is awaited.

**Backups** read the states from the holders' memory while rounds go on. A holder keeps the version that was last read beyond the next
commit, and the backup starts asking before it copies the weights. Logs of 0.1.0 and restored backups have the state in the round's
entry, which is still read.

## Bytes

`python -m benchmarks.pool.light_load --workload paced` with the reference job of 0.1.0, one run each on an overloaded machine: 1.9 GB against
7.4 GB for 0.1.0, whose rounds that machine slowed down. By the sizes above, this change alone gains a factor of 2.5, or 2.2 for a job
that stores an average. The remainder comes from fewer rounds.

## Accuracy

`experiments/training_quality/optimizer_resets.py`: the reference model, 150,000 tokens of Banking77 in rounds of 32 steps, frozen
fronts. The last reset precedes the final 5% of the tokens.

| Resets of all tiles | Accuracy, seeds 0, 1 and 2 | Mean loss |
|---|---|---|
| 0 | 47.66; 47.69; 47.87 | 2.279 |
| 1 | 47.60; 47.71; 47.75 | 2.281 |
| 10 | 47.50; 47.37; 47.37 | 2.295 |

One reset costs 0.06 points on average, a quarter of the range between seeds, although it raised the loss slightly with every seed.
A pool that crashed every tenth of so short a job would lose 0.3.
