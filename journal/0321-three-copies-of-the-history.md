# Three copies of the step history

**Problem.** Every server stored every step: 72 bytes each, or 18.7 GB a day at 3,000 steps/s. The scrubber read 16,384 records a second, so
above that rate it fell behind for good. The target is 2.5 GB a day on each of 24 servers; three copies spread evenly are 2.33.

Every member still writes the open segment, so rounds and commits are unchanged. Only sealed segments, of 2^20 steps, are divided.

## Placement

| Option | Fullest of 24 servers, GB a day | Verdict |
|---|---|---|
| Plain rendezvous hashing of a day's 256 segments | Median 3.13 and at most 3.43, over 20 sets of ids | Even only after weeks. |
| The tiles' placement, by rank | 2.33 (computed) | One change of members shifts every rank, and moves most of the history. |
| Rendezvous hashing of 256 slots, with a limit on each server's load (chosen) | 2.41 for all 20 sets | The loss of a server moves 56 slots on average, against the minimum of 32. |
| A smaller row for sealed segments | Up to 22% less (computed) | A second format and a migration, which the target does not need. |

The servers that a placement covers are those that are heard and caught up, not the epoch's members. With the members, each server of a
restored pool would have considered itself the only holder until the first epoch.

## Deletion

Servers disagree on the placement during every change, so a deletion must be safe without agreement.

| Rule | Verdict |
|---|---|
| Delete once the three holders report a copy | Four servers that each consider the other three the holders all delete. `test_deleting_without_a_withdrawal_is_detected` shows it. |
| Record the holders in etcd | A write for each segment and move, and more state for `recover-metadata` to rebuild. |
| Withdraw the own copy, then ask (chosen) | The last server to withdraw has three confirmations from servers that had not withdrawn, so those three keep theirs. |

A holder confirms only a segment that it has reread since its last write. Otherwise an upgrade would delete 21 intact copies of a record that
has been damaged for months on all three holders. Whether a segment is kept follows from its file alone. A saved bitmap was the first plan, but
a holder that confirmed a new copy before saving the bitmap would have deleted it after a crash.

## Who waits

| Event | Choice | Why not otherwise |
|---|---|---|
| A server joins | It waits while steps since its disk was last a member have fewer than three copies, and copies them itself. An empty disk waits for all. | If every joiner waited, a power loss with one dead disk would keep the pool down for the whole repair. If it waited only for its own share, a replacement under a new id would serve before the old disk's share was restored. |
| SIGTERM | As before, it waits until three other servers have copied their shares once. It does not wait for the third copy of its own share. | A stop of the whole pool, one server after another, would move the entire history to the last three. |
| `check-removal` | It asks every running server what it holds, at that moment. | A cached count could still include the server that had just stopped. |

So erasing three stopped servers without `check-removal` can now lose history, as the loss of three disks at once can. The changelog says so.

## Measurements

`python -m benchmarks.pool.history_shares` starts real servers that each hold a full history. The pool is idle, and the machine was busy.

| | 24 servers, 256 segments of 2,048 steps | 6 servers, 12 segments of the real size |
|---|---|---|
| Until every step has exactly three copies | 8.5 s | 28 s |
| Bytes on each server | 4.57 to 4.87 MB, of 37.7 MB before | 226 to 604 MB, of 906 MB before |
| The fullest, scaled to 3,000 steps/s | 2.41 GB a day | |
| Scrubbed records a second, on one server | | 65,551 |
| Records a second through one server's operator API | | 1.5 million |
| Restoring the copies of a destroyed server | 4.6 s | 3.5 s |

At 20,000 steps/s a share of 24 grows by 2,500 records a second, and one of 3 by 20,000. Scrubbing takes 0.6% of the event loop.

A survey counts the copies from every server's bitmap of segments. For a year at 3,000 steps/s it took 59 ms, nearly all of it in `np.union1d`;
with a sort it takes 6 ms, once in 10 s. A pool that holds everything and has nothing to delete makes no survey.

Of 600 random fault schedules with segments of 8 steps, 598 passed. The other two found that a round committed by `roll_forward` could leave its
snapshot unsynced, which has nothing to do with the history. Half of the regular schedules now use such segments.

**What remains.** `restore` writes the whole history to one server, from which the others copy. `inspect-log` cannot confirm the job id of a disk
whose log has no step after its snapshot and whose share lacks part of one device's list. A server whose disk hangs without an error keeps its
share, and `status` then warns of too few copies.
