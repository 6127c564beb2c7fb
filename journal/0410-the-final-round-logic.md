# The last fixes of the round logic, and its fault schedules

**Problem.** Four simulation tests failed at `cbcc0ae`, and the review ([0400](0400-review-for-release-0-3-0.md)) had left four findings open.
Only 6,000 of the 100,000 fault schedules had run on release 0.2.0.

## Fixes

| Commit | Fault | Change |
|---|---|---|
| `d932d61` | Servers that stopped together exited at different times. The last ones could confirm no copies, and wrote their version from memory without need (two seeds of `test_servers_that_stop_together_confirm_each_others_copies`). | A server sends a heartbeat as soon as it leaves, ends its handover once all peers are leaving, and keeps sending heartbeats for a leaving peer. The test has 12 seeds instead of 3. |
| `d932d61` | A server that caught up from its own disk before its first poll of the metadata store refused a read at once (`test_round_that_lacks_copies_is_neither_acked_nor_read`). | The read waits for that poll. The test is unchanged. |
| `d932d61` | `test_state_export_outlasts_commits` called a method that the held state no longer has. | The test reads the same tiles through `consume_tiles`. |
| `9c8ede0`, `7963471` | A server that got SIGTERM just after its start did not hand over its history. | It first catches up, for at most three lag timeouts. If that wait ends early for any reason, it warns that its disk may be needed. |
| `ce8fa41` | A waiting server wrote its version only with 12 free bytes a weight, even if no durable copy was left. | The last copy is written whenever it fits. |
| `ce8fa41` | The schedules' disks always had spare space. | In 6 of 19 schedules, all disks or half of them report no free space. |
| `2a79b9f` | The test of a slow member's truncations passed only by its seed. | It bounds that member's steps in every plan, with 4 seeds, and the period's bound is 0.3 s instead of 0.5 s. |

All 549 tests of `tests/simulation` and `tests/replication` pass at `7367586`, which contains these commits.

## Stopping most of a pool

When more than three servers and more than half of the pool are absent, the handover ends after 20 s ([0371](0371-handing-over-the-history.md)).
No documented procedure loses history because of that:

| Procedure | Why it keeps the history |
|---|---|
| Remove or replace a server, shrink the pool | These are the only ones that delete a data directory, and they wait for `check-removal` first. |
| Upgrade, rolling restart, recover etcd's data | Every server starts again with its disk. |
| Restore a backup, undo bad training | They rename the old data directory. |

`test_stop_of_most_servers_reports_the_history_that_only_their_disks_hold` stops 7 of 10 servers, at once and in turn, so that some segments
remain only on stopped disks. A holder of each such segment warns. The other three servers report those steps as missing, which makes `check-removal`
fail, and the history is whole after a restart. Erasing the disks against both signals still loses those steps.

The limit stays. Waiting for as long as three servers remain would close the gap, but a stop of the whole pool in turn would then move all history to
the last three disks, which need not have the space.

## The cost of a schedule

A schedule takes 1.1 to 1.3 s of CPU time on a fully loaded AMD Zen 5 machine, and took 0.64 s at best. The profile is flat: the event loop
has 17% of the samples, including asyncio's C code, no other file has more than 6%, and garbage collection has under 1%.

The variants of each comparison shared one core at the same time, because separate cores differed by more than the variants. They ran seeds 0 to 9.
Every variant gave the same final random state, virtual time, pool record and acks for each seed.

| Variant | CPU seconds a schedule |
|---|---|
| Python 3.11.7, built without optimizations | 1.32 |
| Python 3.11.17 from conda-forge (chosen for the long run) | 1.18 |
| Python 3.14.8 from conda-forge | 1.28 |
| 3.11.17, with the round logic and the harness compiled by Cython | 1.54 |
| The same, with asyncio's Python modules compiled too | 1.56 |

In a second comparison, replacing the loop's `get_debug`, `create_future` and `create_task` with C callables gained 0.4%. The harness is unchanged.

## A torn read during an exit

Seed 7784 failed with `P4: torn checkpoint`. Both servers of a pool were stopping. One reached its deadline while it applied version 234, and its exit
cancelled that write. The replica still stated version 233, and a read that had waited for the lock got one tile of 234.

A change of epoch had always taken the lock before it cancelled the rounds, but an exit had not. The real trainer completes a cancelled call, and a
read takes its version from the ledger, so by our reading this seed's case would not tear a real checkpoint. Two related cases apply to real servers:

- An exit while a member catches up could leave some tiles ahead of their stated version, for a read that was waiting.
- The stale version made the server skip its last snapshot from memory, even if the disks lacked copies.

`Replica` now completes a write before it passes on a cancellation (`run_to_completion`). Taking the lock at the planned exit alone would have missed
the exits through an exception. `test_exit_during_a_write_of_the_weights_leaves_each_tile_at_its_stated_version` covers a commit and catching up,
and both cases fail without the fix. Every simulation now also checks the weights of each member that exits, whether or not a read is waiting.

### A test that passed by its seed

The fix adds a task to each round, which changes every seed's interleaving. `test_pool_in_which_every_member_is_slow_demotes_none` then failed. It
asserts for one seed what never held for all. With 0.15 s of delay on every message and a target round of 0.2 s, an idle member proposes one round trip
after the round opens. Its step count then arrives within 10 ms of the deadline, and two omissions in close succession demote it.

| Code | Seeds with a demotion |
|---|---|
| Before the fix | 7 of 348 |
| After the fix | 8 of 348 |
| After the fix, with 8 tiles instead of 4 | 3 of 350 |
| A grace period that does not grow with the round, the fault that the test guards against | 40 of 40 |
| The same, with 8 tiles | 1 of 40 |

More tiles would have hidden the fault. The new test keeps the scenario, runs seeds 0 to 39, and allows 3 demoted members in total; they have 2.
A system that demotes in 10% or 20% of the seeds passed the old test with a probability of 90% or 80%, and passes the new one with at most 42% or 3%.
The policy is unchanged: the demotion costs only time, and needs a network delay close to the length of a round.

## Schedules run

`python -m tests.simulation.schedules FIRST_SEED COUNT`, in batches:

| Commit | Seeds | Passed | Failed |
|---|---|---|---|
| `7367586` | 0 to 8,399 | 8,399 | 1, seed 7784 |
| `dee8ce4`, with that fix | 0 to 19,999 | 20,000 | 0 |
| `dee8ce4`, on a cluster | 20,000 to 49,999 | 30,000 | 0 |
| `dee8ce4` | 50,000 to 69,999 | 20,000 | 0 |
| `f07ae29`, on a cluster | 70,000 to 99,999 | 30,000 | 0 |

All 100,000 schedules passed on the final round logic: the modules that they import are the same in `dee8ce4` and `f07ae29`.
Seeds 0 to 19,599 ran on the fix before its rebase. Of the modules that the schedules import, it differs from `dee8ce4` in one comment.
The schedules keep three rounds open. With the limit set to two, as for a large back, seeds 0 to 5,599 also passed on `dee8ce4`.
A second, model-labelled review accepted the fix and the new test.
