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

## The pause

[2042](2042-writing-a-revert-in-advance.md) has since moved the log's write out of it.

`benchmarks.pool.revert_pause` with the load generator. The servers, three etcd members and the fleet shared four cores, and the machine's load average was 27 to 90 on
32 cores, with other writers on its disk. An interval is the time between the first acks of two rounds. The target is two rounds.

| Model and pool | Next round | Reverts | Longest interval of each | Median and longest without a command | The command |
|---|---|---|---|---|---|
| Reference, 3 servers of 1 thread, 40 steps/s | Waits for the commit | 13 in 3 runs | 0.70 to 1.17 s | 0.64 s, 0.84 s | 5 to 9 s |
| | **Overlaps** | 5 | 0.80 to 0.96 s | 0.65 s, 0.80 s | 6 to 10 s |
| Reference, 1 server of 3 threads, 30 steps/s | Waits | 5 | 0.89 to 1.02 s | 0.15 s, 0.94 s | 2 to 3 s |
| SmolLM2-135M (127M trained), 1 server of 3 threads, 5 steps/s | Waits | 2 | 6.3 and 6.5 s | 1.2 to 1.7 s, 3.4 s | 39 and 60 s |
| | **Overlaps** | 1 | 5.3 s | 2.0 s, 3.1 s | 55 s |

No revert ended an epoch, and every ack of the reference model came within 2 s. Every interval is below two target rounds, which are 1.4 s and 7.8 s. It is not below two
actual rounds where those are short: the revert's round writes 8 bytes a weight to the log, whatever the load. One server holds every tile, and each of 24 a sixth; that was not measured.
`set` took 0.3 to 2 s with the reference model, and its intervals were those without a command.

At first the next round waited for the revert's commit, like any round after a command. A trace of the larger model showed 3.3 s for the log, followed by 2.7 s for that round.
It now computes on the staged replacements, since a revert changes nothing that admission reads. The coordinator's ledger can then lack a revert, so it drops any further one
until it has applied the first. The reference runs differ by less than their spread, so the gain rests on that trace. Populating the mapping in advance would save 0.1 s a gigabyte, and was left out.

The saved checkpoint was 1 to 10 versions older than the revert's parent.

## Faults

`python -m tests.simulation.schedules FIRST COUNT --steering` adds an operator who sets a rate, reverts, undoes and deletes the checkpoints, with duplicates and with members that lack
the replacements. 474 schedules with 2,021 reverts passed before the overlap, and 100 with 206 reverts after it. Without the option, 48 sampled seeds give the same acks, versions
and fault counts as before.
