# Changing settings in a running pool

**Problem.** A server refused to start if its `[training]` differed from the pool's first start, because two owners with different rates would
give an update that no verifier can repeat. Only the budget had a command. Any other change took a successor job: a full stop, and every device
lost its front.

**Decision.** One command, `SetSettings`, carries values by name. The ledger holds the current values and the list of changes. The coordinator copies
the values into the round's `RoundProgress`, which already was the only input of the optimizer besides the job. So an owner never reads its
own ledger, which can be two rounds behind, and the verifier builds the same argument from the list. The coordinator already waits for a parent round that has
commands, so a value applies exactly from the next round. Snapshots, catch-up, backups and `recover-metadata` needed no change: they copy the ledger.

`extend` and `set_token_budget` now commit that command too. `SetTokenBudget` remains because stored logs contain it, and `budget_changes` because
stored digests cover it. Both new fields are absent from the encoding until the first change, so those digests hold.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the values live | The ledger | The pool record in etcd, as for `set-durability`. That command must work while the pool cannot commit, and so reaches the logs only with the next round. A setting needs neither, and needs an exact version. |
| `job.toml` | Keeps the first values | Accepting an edited file: the verifier needs the first values, and an edit that has no effect would mislead |
| Which settings | A list of names | A list of exceptions: a new setting would be live although its reader caches it |
| `[pool]` timeouts | Refused, with the remedy of a rolling restart | Making them live gives a value two sources. A pool that cannot commit because a timeout is too short could not commit the repair either. |
| The encodings | Refused | Updates describe their own encoding, so the engine would accept a change. But memory and disk are checked at the start, for the job's encodings. |
| The list's length | 10,000 changes | No limit: each round's digest covers the list |

## Found on the way

- A momentum of 0 keeps no state, and the optimizer refused the previous round's state as a buffer of the wrong size. That would have stopped every owner.
  It now ignores that state.
- The check "checkpoints with different steps differ" was off for a job whose rates are all 0. It is now off if they have ever been.
