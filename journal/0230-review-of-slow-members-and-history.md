# Review of truncation, demotion and the history rules

A model-labelled review of the changes to `replication`, `server` and `engine` from 55743cb to a2d9faa, against P1 to P5. It covers the kernels
only where they truncate a round. The reviewer wrote none of the reviewed code, and ran no real pool of more than three servers.

**Result.** No wrong result, lost or doubled step, deadlock or unreadable stored format was found. 375 further random schedules, chosen for
their slow members, kept every promise. The stored formats were only read: no code compares a stored state digest with the new one.

## Fixed

| Finding | Fix |
|---|---|
| A member held back every step whose device another member had announced. So a delayed duplicate of step n kept step n + 1 out of two rounds. An unrelated change of the random stream made an existing test show it. | The sequence must match too. For 6,000 identities this takes 0.22 ms, against 0.33. |
| `enroll` accepted the sites `(rehearsal)` and `(other)`. | It refuses them. Existing credentials still work. |
| A crashed server with a unique id kept its keys in etcd for ever. | A starting server deletes them after a day, like those of a stopped one, unless it is a member or the status lists it. |

## Predictions

The reference model on two threads and two cores of a busy machine, with rounds of 1,280 tokens. A prediction of 16 tokens takes 25 to 30 ms
of CPU. Two runs of five alternations, without a pool. Rounds are the median of the ten medians.

| Beside the rounds | Round, ms | Event loop lag, p99 in each run, ms |
|---|---|---|
| Nothing | 228 | 5.0, 4.2 |
| Continuous predictions, as in a burst, at niceness 0 (before) | 387 | 5.6, 4.4 |
| At niceness 10, like the compute threads (chosen) | 295 | 7.6, 5.1 |
| At niceness 19 | 255 | 21, 26 |
| Half of the time, the sustained limit, at niceness 0 | 271 | 3.8, 5.3 |
| At niceness 10 | 250 | 5.5, 6.1 |

The guess of a stall like that of evaluation (0227) was wrong: a burst cost about one core. At niceness 19 the thread is preempted while it holds
the GIL. A process was not built, since it would need each version's weights. Without a pinned checkpoint, each version that gets a prediction
also costs a copy of the weights: 36 ms, or 120 to 320 ms for the first. A commit waits for that copy.

## Changed tests

| Change | Verdict |
|---|---|
| The abort test of the scheduler went from 6 servers to 24 | Weaker: the old workload had fallen from 99.6 to 96.4% on time, over 12 seeds. With the shorter wait of 0207 it is back, at 99.6%. |
| Slow members joined the list of random faults | Weaker: they displaced a sixth of the others. They are now drawn in addition. |
| The mutation test accepted `PoolMismatchError` | Weaker: that is a server's own check, not the harness's. It no longer counts, and the one mutation that needed it also removes that check. |
| The handover test became two | As strict. A server without the history can no longer join two members, and both tests also cover the checkpoint. |
| The resumed member waits for a round with steps | As strict |
| An unwritable download sends no request; mixed CPUs verify deeply; skipped steps count as late | Stricter |
| The staging crash tests disable the cleanup process | As strict. A new test covers that process. |

Four pinned seeds of the schedules were removed. Already at 55743cb they passed without the harness's fix that they were chosen for.

## Liveness of 24 members

The model of `experiments/slow_members.py`, with a failure added 14 s into the measurement. One seed each, with CPU steal up to 20% and an episode at half speed every 5 s.

| Case | Reactions | Steps |
|---|---|---|
| 8 go silent at 11,000 steps/s | One epoch, and no demotion in the next 34 s | Overloaded from then on |
| No failure, at 10,000; steal up to 35%, and an episode every 2 s | Two members lose their tiles, regain them after 50 s, and lose them within 6 s. No epoch. | 9,000 acked a second |
| One is killed at 10,000 | One epoch, no demotion | Over half are late for 8 s |
| The same, while another has 50% steal | The starved member regains all duties with the epoch, and loses them again in 5 s | Nearly all are late for 8 s |

No case had a cascade or an eviction.

## Left

- Demotions end with the epoch, as the last row shows. A member could state its demotion in the next epoch's first proposal.
- `status` names rank 0 as the coordinator even while it is demoted.
- By reading: a non-finite step that was dropped from a round which another such step aborts stays queued, and aborts one more.
- A registration stays if its server crashed before it wrote a roster entry.
