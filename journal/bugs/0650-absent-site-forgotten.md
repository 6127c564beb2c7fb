# An absent site was forgotten whenever rehearsal was off

**Found by** an independent, model-labelled reading of the journal, and reproduced with `compare`: with a token budget, a site that stopped ended 15.6 points
behind full training, against 2.3 without one.

| Case | Cause | Fix |
|---|---|---|
| A token budget | Generated steps would have spent it, so rehearsal was off. | The ledger counts generated tokens. They spend neither the budget nor a round's share of it. |
| Near the peak rate | Rehearsal filled rounds to 60% at most, and its process had the lowest priority. | Generated steps queue at any load, and the process has a compute thread's priority. If they lag by a quarter of the average's window, the server refuses `begin` until it has caught up. |
| No spare memory | A teacher was a copy of the back in memory. | It is a mapped file in the data directory, checked after each batch. Memory is the fallback for a full disk. |
| A restart | The teacher was lost. | The server continues with the file, if the history still has the step record that it names. |

**Choices.** A core generates about 800 tokens/s of the reference model. At two passes over each note, that would limit 24 servers to about 3,400 steps/s while a
large site is absent, so a teacher that is behind repeats a batch up to four times. Several processes would need more memory. The refusals stop after 100 round times without a
generated step, so a hung teacher cannot stop its server. Fetching a teacher from a peer was not built: a new server freezes the current average.

**Result.** `python -m benchmarks.training_quality --cases saturated-pool budget-and-restarts`, two runs each on a server process; the first had bfloat16 forward products. The limit is 4 points.

| Case | Gap of the absent site | Of the other | Generated tokens |
|---|---|---|---|
| One compute thread, default round time, 64 devices on 4 cores without pauses | 2.7, 2.4 | 0.5, 0.5 | 80,612; 80,952 |
| A budget, and two kills of the server during the absence | 2.4, 2.5 | 0.6, 0.5 | 105,765; 80,008 |

The `compare` run that showed the bug now ends 2.1 points behind.

**Three servers.** In the case `three-servers`, they share two cores, the job has a budget, and all are killed twice during the absence. Rounds stayed at about their
token limits, and the servers refused devices as `overloaded`. Every server kept its teacher across both kills.

| Run | Gap of the absent site | Of the other | Generated tokens | Peak anonymous memory of a server and its children |
|---|---|---|---|---|
| Seed 0 | 2.7 | 0.4 | 80,768 | 1,015 MiB |
| Seed 1, with the reading of the spare memory replaced by 0 | 2.3 | 0.4 | 80,969 | 1,016 MiB |

`serve` refuses less than 1,239 MiB for that job and one thread, so the peaks, sampled twice a second, fit in any limit that it accepts. No run had an enforced limit: no cgroup
was used, and `RLIMIT_DATA` also counts 6.2 GiB that a server reserves without using it, so a server does not start under it.

**Two defects of the first version.** A test found that a restarted server could drop its teacher: the statistics lacked the replayed rounds, whose tokens then counted as recent. An independent,
model-labelled test found that one stalled disk stopped all acks for 4.5 s, because the file was written while the version was held. A server now writes from a copy in memory. Without
memory for that, it releases the version once the write stalls (`test_stalled_disk_holds_no_version`); a disk that is only slow can then still delay commits.

**Tests.** `tests/server/test_rehearsal.py`, `tests/engine/rehearsal/`, and `test_generated_steps_spend_neither_the_budget_nor_a_rounds_share_of_it`. Lack of memory was
tested only with a replaced reading of the free memory.

**Cost.** By calculation, a saturated pool gives up to 26% of its tokens and one core of each server to rehearsal while sites are absent. A server's disk holds up to two more
copies of the back. The ledger has one more counter.
