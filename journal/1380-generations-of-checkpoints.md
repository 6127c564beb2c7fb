# Generations of checkpoints

Replaces the automatic pin of [0303](0303-automatic-pin-and-shared-credentials.md) and its comparison of [0570](bugs/0570-automatic-pin-and-wrong-warnings.md).

**Problem.** The pool kept one automatic pin and judged each successor. Gradual damage reached the pin within two days, and a false warning kept it
old. No threshold separates the two: healthy training raised the compared loss by 0.75, and half-shuffled labels by 0.78. The pin also advanced
during a `rollback` stop: with that warning, the old test's fake services pinned versions 3 and 4 after 2.

**Decision.** The pool judges nothing. The ledger has a catalog, and a checkpoint stays in it while it is a generation, has a name, or is pinned.
A generation whose number is divisible by 2^k stays for 2^(k+1) saves, for k up to 4. That keeps at most six, and for each age of 1, 2, 4, 8 and 16
intervals, one between that age and twice it.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What expires a generation | Later saves | Its age by a timestamp: a month's downtime, or one clock that is a year ahead, would expire all of them |
| When to save | A replicated timer. One member adds its monotonic time every 10 minutes, while there are unsaved steps and the pool is not paused. | A timer in memory never fires in a pool that restarts daily. A stored timestamp saves once for each change between two servers whose clocks differ. A count of steps has no unit that suits every fleet. |
| Who saves | The next member after each save or failure | The lowest member id: it would hold every generation, and its full disk would stop all saves |
| Copies | Three. A hash of version and member id orders the servers that replace a missing one, and later ones follow after a timeout each. | One on every server, as for a pin: 68 GB on each of 24 servers with Pythia-1.4b, instead of 8.5 GB on average |
| Surplus copies | Kept until the checkpoint is dropped | Deleting them needs an agreement between the holders, and a small pool needs the space anyway |
| Heartbeat | The versions that the disk holds | One flag for "all of them": once one file is lost, no server has all, and none would hand over the others |
| Content | Live weights and their average, 8 bytes a weight | The average alone halves the size, but training could not continue from it as it was. The optimizer state is left out: it is the momentum of the following rounds, which a return to these weights discards. |
| Backup | Every checkpoint | Only the pin: a backup that is taken after the damage would have no good version |
| Successor job | Starts with none | Its versions start again, and its base weights may differ |

A save and a drop are separate commands. Between them, the holders reread the next generation, so an expired generation substitutes for a
successor that is lost. That at most doubles the entries, and the lost ones take no space.

The catalog is absent from the ledger's encoding until its first command, and the old `SetPinnedCheckpoint` does not create it, so old logs
and snapshots keep their digests. An old automatic pin is generation 0. `pin --clear` commits a new command, which keeps that generation.

**A wrong guess.** `export --pinned` and the status still offer an automatic pin, the generation before the newest. Copying it to every server, as
before, looked harmless, but every generation passes through that position, so every server would have held them all.

## Measurements

One run of the reference model on five processes of one busy machine, with an interval of 4 s, from data directories of 0.3.1:

| | |
|---|---|
| A generation's file | 117.7 MB, against 58.8 MB for the old automatic pin |
| Most entries during 70 s of training | 6 |
| Files on the five servers afterwards | 5, 3, 3, 3 and 3: three of each new generation, and five of the old pin |
| From the loss of a disk to three copies of everything | 1.9 s, for two files |
| An export of a named generation, before and after a lost disk and a planned stop | The same bytes |
| The old pin's export from the upgraded pool, its restored backup, and the restored backup of 0.3.1 | The same bytes |

**Cost.** A server needs up to 64 bytes per back weight for checkpoints instead of 8, and a backup up to 56 instead of 8, plus 8 for each named
one. A server that replaces a lost disk of a small pool copies them before it joins. The timer takes two rounds every 10 minutes, and loses up to
that much at each restart and each save.

**Tests.** `tests/server/checkpoints/test_generations.py`, `tests/protocol/test_checkpoint_catalog.py` and
`tests/replication/membership/test_checkpoint_copies.py`.
