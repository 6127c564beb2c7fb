# An independent check of lineages and checkpoints

A model-labelled test of [1380](1380-generations-of-checkpoints.md) and of the fixes from
[1360](bugs/1360-a-failover-committed-a-command-in-an-abandoned-pool.md) to [1364](bugs/1364-a-copy-of-the-job-created-a-second-pool.md), by a model that wrote
none of them. It used the tests' tiny job on real processes of one busy machine, one run each. A full disk was a reported free size, not a real file system.

## What broke

| Bug | Entry |
|---|---|
| A checkpoint without disk space stopped training, or took the log's space. Exports and backups left copies behind. | [1486](bugs/1486-a-checkpoint-without-space-stopped-training.md) |
| The documented test of a backup, or a suspended `enroll`, blocked `revoke`. | [1487](bugs/1487-the-test-of-a-backup-blocked-revocations.md) |
| `doctor` failed on a new job. | [1488](bugs/1488-doctor-failed-on-a-new-job.md) |

The dashboard called an unpinned generation "pinned". It now lists every checkpoint.

## What held

| Trial | Result |
|---|---|
| SIGTERM to all three holders of a named checkpoint among six servers, then their disks erased | They exited after 6.6 s, and each of the five checkpoints had three copies on the others. |
| Two generations dropped during a backup | The backup named both as missing. Its restore listed the other two, and exported one. |
| A rollback of the store and all disks, with a save due when the ticket arrived | The catalog did not change during the stop, which refused `pin` and a deletion, and allowed `revoke` and `backup`. Saves resumed after `confirm-access`. |
| `revoke` after that rollback, before any ticket | Refused, with both positions in the message |
| Planned stops of two of three servers | `export` refused and named `--from-survivor`. With that option, `export --pinned` and `status --device` worked. |
| A restore on two servers with `shrink`, and the old pool's credential file | It served, with two copies of the pin. |
| The upgrade tests of stored state and of live pools, from 0.1.0, 0.2.0, 0.3.0 and 0.3.1, with pins and the stored policy | All 30 passed. |
| A retention that keeps only the newest generation | `test_good_version_can_still_be_exported_after_further_training_and_a_lost_disk` fails, at its list of generations. |

The read quorum counts heartbeats that the server already has, and sends no message. Alone, in three runs of 20,000 calls, it took 2.7 to 3.0 µs of CPU
with 3 members, 6.4 to 10.6 µs with 24, and 29 to 30 µs with 96. Each read also waits for etcd, so it was left linear.

## The changed tests

The tests that now read from a survivor assert what they did before, and one more asserts the refusal without the option. The two real pools of
`test_failover_commits_no_command_in_another_lineage` are stricter than the mock that they replace. This check changed one expectation itself:
a committed checkpoint now needs the log's reserve too.

## Left

- A copy that a server makes during another's restart stays until the checkpoint is dropped. It cannot take the log's space.
- A server that joins without space for a checkpoint reports `serving`, so only the warning and `check-removal` show the missing copy.
- After planned stops that the pool cannot commit, the remaining servers refuse reads if they hear fewer than half of the last members.
