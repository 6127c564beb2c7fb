# Review of the pipelined rounds, the kernels and the changed tests

This review is a model's. The reviewer wrote none of the reviewed code. It read `replication/rounds/`, the membership, log and recovery code
that the rounds use, the engine's scheduler, most of the changed kernels, and each hunk of `tests/` that removes a line of release 0.2.0.

## Rounds

No violation of P1 to P5 was found. Two liveness bugs were reproduced in the simulation and fixed. Each has a test in `tests/simulation/test_slow_members.py`.

**A demoted member whose commit hangs was never evicted.** A member counted as lagging only if the others waited for it, and `_watch_lag` does not run while a
round is applied. No round waits for a demoted member. In the test it was still serving at version 52 when the others were at 202, and its mailboxes
held all later updates. Now an operation past the lag timeout also counts if the member is more than four versions behind the record.

**A long step could starve.** A truncation cannot shorten a step, and a note runs on one thread. If a step took longer than the coordinator's deadline, its member
was left out. The retry on another member had the same result. This needs a step far above the mean, and slow cores or a short `target_round_seconds`. The last
wait now grows with the ratio of the round's longest step to the longest finished one. That ratio is about 1 in a large round.

The table has 8 members and 100 devices for 30 virtual seconds, with three seeds. One device's steps have 24 tokens, and the others' have 1 to 4.
A computation takes 0.03 s for each token of its longest step, and `target_round_seconds` is 0.2.

| | Acks of that device | Acks of one other device | Rounds | Plans without a member |
|---|---|---|---|---|
| Before | 2, 1, 0 | 13, 8, 8 | 148, 152, 90 | 95, 103, 39 |
| After | 5, 4, 6 | 5, 3, 3 | 45, 49, 47 | 0 |

The fix has a price in such a pool: the longest step sets the period, as it did in 0.2.0.

After both fixes, 300 random schedules passed. So did 57 schedules of 4 to 8 members with mostly slowdowns, short deadlines and concurrent commands
(10,316 versions, 1,941 commands). They also checked that no confirmed command is lost and that the mailboxes are freed.

These suspicions were dismissed by reading:

| Suspicion | Why it is no bug |
|---|---|
| A reused computation ran on aborted weights | Only the oldest open round's is kept, and its parent is applied. A digest mismatch drops it. |
| A preemption changes a step count that was already reported | An earlier version waits for the weights only before the later one has all its tiles, or in a round that aborts. |
| A command commits twice after an abort | It can, but commands set values, and `after_version` keeps a repetition from overriding a later command. |
| A cancelled apply tears the weights | An epoch's end takes the replica's lock first. At an exit, the rescue does not write a replica that is behind the record. |
| A stale step breaks the order of scored versions | Stale steps are numbered first, and none is scored before its ticket's version. |

**Left open, not reproduced.** `is_damaged` is cleared when the epoch's first round commits, which may precede this disk's own new snapshot. Until that is
durable, its votes name the damaged snapshot. It takes a damaged and slow disk, and leaves two intact copies.

## Kernels

The review read the int8 products, the quantization, attention, the losses, clipping, norms, activations, compression, the tile update and the task graph, and found no bug.
It did not read `code_cache` or the small changes to the vector primitives, and it ran no kernel on another CPU type.

- A gradient's int32 total grows by at most 254 x 127 for each token, so it holds 66,000 tokens. A pair's byte sums stay within 1 to 253 and ±126. Without VNNI,
  two products reach 32,400.
- Attention reads up to three rows past a note, but those values reach only lanes that are masked or never stored.
- The thread count affects only where a truncation ends, and the plan records that. `sse4a`, which selects the 7-bit products, is part of `Arithmetic`.

## Tests

**Strictness was lost, and is restored:**

| Test | What was lost |
|---|---|
| `test_state_export_outlasts_commits` | It no longer looked at the exported tiles. They are now compared with the reference weights of their version. |
| `tests/server/test_reads.py` | It was deleted, and nothing checked that a read releases the replica's lock and excludes writes. |
| `test_restored_pool_continues_as_if_it_had_not_stopped` | It no longer required an optimizer state in the backup. |
| `test_damaged_saved_optimizer_state_is_read_from_another_holder` | The upgrade from 0.2.0 still reads those files. Its test now damages them on two servers. |
| `test_slow_computation_is_truncated_and_its_steps_commit_later` | It counted a plan once for each receiver, so two plans passed for five. |

**As strict, or stricter:**

- `test_round_matches_autograd`: the bound on int8 scalars fell from 2.0 to between 0.21 and 0.52 with VNNI, and that of float32 from 2e-4 to at most 1.5e-4.
- `test_timeouts.py`: the heartbeat rose from 0.4 s to 0.6 s, but the timeout's ratio fell from 2.5 to 1.75.
- The harness's check of copies follows the new quorum, and five new mutations show that it detects a violation.
- `test_placement.py`, `test_planning.py`, `test_idle_polling_logs_only_heartbeats`, the abort test of `test_overlap.py`, and the tests of lost tiles, which lose four holders instead of three.

**The mechanism is gone:** optimizer resets and their checks, predicted verdicts and restarted computations, the eviction of a merely late member, the tile
holders as owners, the grant without pass markers, and the messages that name release 0.1.0. A joining server that cannot confirm copies now writes its version by design.

**Looser, because the product changed:**

| Test | Before | Now | Cause |
|---|---|---|---|
| Relative error of a Muon update | 0.118 | 0.35 | The `int4` setting now sends 2 bits. |
| Files in a log | 9 | 12 | The watermark waits for a quorum's snapshots. |
| Period with a late member, in its send delays | 3, of 4 members | 3.5, of 3 members | A pool of 3 leaves no member out. |
| Renewed trials of a member that stays slow | Ever rarer | Every 64 rounds, and no test of their rate | A late member is left out, so a trial costs less. |
| Upgrades | Each store with each signal | Each store and each signal once for each release | There are two releases now. |
| `test_cores.py` | A real process | Replaced counters, with exact values | It no longer covers `psutil` itself. |
