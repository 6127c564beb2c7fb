# Reverting to a checkpoint

**Problem.** Undoing bad training took a successor job: eight manual steps and a full stop, after which every device started again from the base front.

**Decision.** A revert is one round without steps, whose tile updates are *replacements*: the new float32 weights and average, and no optimizer state.
The round is logged, committed and applied like any other. So catch-up, snapshots, roll-forward, backups and `recover-metadata` needed no change, and
the checkpoint may be deleted right after the commit.

The replacements do not travel in the round. Beforehand, each member converts its own copy of the checkpoint, or a temporary download, after checking its
SHA-256. The manifest's checksums then show that all members have the same bytes.

1. The server that has the request makes every member prepare the replacements. Training continues.
2. It saves the current weights with their three copies.
3. It proposes `RevertWeights`, which names the checkpoint, the saved one, and the epoch whose members it has prepared.
4. The coordinator drops the command if the epoch has ended, if another revert has followed its `after_version`, or if the catalog refuses it. Otherwise it plans
   the round as soon as all members have proposed, and they return their steps to their queues.

The commit changes the weights, names the saved checkpoint and records the revert, so a crash leaves all or nothing. A member without replacements aborts
the round. That ends the epoch, and with it the command, so such a member cannot block the pool.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| What the log holds | The weights: 8 bytes a weight, once | A reference to the checkpoint. Replay would depend on a file that the ledger locates and that an operator can delete, and a server catches up on tiles before it has a ledger. |
| How members get them | From a local file, before the round | From the tiles' owners, in the round. Each member would receive 118 MB of the reference model during the pause, a second at 1 Gbit/s, against 9 MB in other rounds. |
| Where they wait | In a mapped, unlinked file | On the heap: 9.7 GB with Pythia-1.4b, on every server at once. The replica does not keep the mapping for its peers, since it would keep a failed disk mounted. |
| Exact values | A kernel that copies | Adding the difference rounds |
| Steps in the round | None | Acking them would ack gradients that no version contains |
| Optimizer state | Empty | The current one holds the momentum of the bad steps. With an empty state and no new bias correction, Adam's step under a constant gradient starts at 0.45 of its size and peaks at 1.1, by calculation, so no warm-up is needed. |
| Schedule | Continues | The token count is the step history's, which stays |
| The saved checkpoint | Gets a name; the revert is refused if all 8 are taken | One slot that the next revert reuses. After two tries at older checkpoints, the original weights would be lost. |
| When to save | While training continues | In the pause: the undo would be exact, but the pause would include three durable copies |
| Deep verification | Restores its own earlier weights | Reading the checkpoint would trust the file under test, which may be deleted |

## What else depends on the weights

- **Stale steps.** A slow member could score the next round's first steps at the version before the revert, and so train the restored weights with the discarded
  ones' gradient. That round now has no stale steps. Random schedules did not find this when the guard was removed; a test that delays one member's staging does.
- **Rehearsal.** A teacher from an undone version would teach the damage again, so it is dropped. Teachers from the checkpoint's ancestors stay.
- **Tickets** stay valid: an upload does not depend on the back, and the version rises.
- **`verify`** assumed that equal step counts mean equal weights. It now follows the reverts to the last step that has trained a read's weights.
