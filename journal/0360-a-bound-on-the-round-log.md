# A bound on the round log, and two smaller costs of a large model

These changes were written up afterwards, from their commits. The notes of their trials were lost, so this entry has no measured gains.

## The round log (98df884)

**Problem.** In the run of 0244, three of 24 servers filled their 8 GiB volumes at the fourth change of members in six minutes. The estimate was 6.5 GB.

| Cause | Change |
|---|---|
| An abandoned snapshot stayed on the disk. | It is deleted at once. |
| An epoch's snapshot could add to a periodic one, and older ones stayed until the pool's watermark passed them. | A disk without spare space deletes what its own latest snapshot replaces. |
| A member wrote all tiles after 1.5 s without a commit, which is a tenth of a large model's round. | It waits one round for each remaining copy, and writes only if the state fits. |
| Rounds accumulated without limit beside a slow snapshot. | Without spare space, the next round's write waits for the snapshot. |

A disk has spare space while a copy of the whole state fits. Such a disk keeps its older entries until the watermark, because the pool has then checked
the new snapshot's digest. Its log can therefore exceed the bound: one server with a bound of 37.9 GB reached 50.5 GB.

Without spare space, a log has at most two snapshots and 15 rounds. For Pythia-1.4b that is 6.3 GB with 24 servers and 8.2 GB with 23. A large model's
snapshot interval fell from 12 to 10 rounds. `tests/simulation/test_log_size.py` checks the bound through changes of members.

## A tile's state or its updates (7c7c87a)

The replica, the log and the catch-up each had a limit beyond which they sent a tile's state instead of its updates: 3, 8 and 16 rounds. The state has
about 9 bytes a weight and an update 0.6 to 0.9, so all three now use `is_replay_cheaper`, with 12 rounds.

## A rehearsal teacher (8a26700)

A teacher started if three copies of the back, 14.5 GB, were available. A lightly loaded server has not touched its activation memory, so it could
pass that test and run out of memory later. The teacher's key and value caches were not counted either.

The test now reserves the rest of the server's estimated peak, one copy of the back, and each teacher's front, logits and caches. The server frees each tensor once
it has sent it, so one copy is enough. The batch shrinks until its caches fit 512 MiB.
