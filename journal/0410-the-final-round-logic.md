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

## Schedules run

`python -m tests.simulation.schedules FIRST_SEED 100`, in batches:

| Commit | Seeds | Passed | Failed |
|---|---|---|---|
| `7367586` | 0 to 2,799 | 2,800 | 0 |
