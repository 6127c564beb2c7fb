# The event loop at a large pool's rate

**Problem.** With 24 servers at 11,000 steps/s, a mean server's event loop took 0.36 cores. With 56 at 20,000 it took 0.52, and the latency of messages limited the pool ([1772](1772-pools-of-56-and-24.md)).

**Method.** `benchmarks/pool/event_loop.py`: real servers, transport, disks and etcd on 4 cores, with a sleeping engine, tiles of the reference model's sizes, and clocks that run 5 or 8 times slower.
It has no compute threads, tunnel or front-end link, and its own steps and sampling take about 30 ms a second. It shows CPU time, and **no figure here is a latency on a cluster**.
Other work kept the machine's load average at 40 to 65, which changed the time of unchanged code by up to a third between runs.

**The suspect was wrong.** With 56 servers, the work for all steps of the pool (the ledger, the statistics and the history's writes) is about 25 of a mean server's 311 ms a second. Messages take 110,
heartbeats and membership 45, and the server's own steps 26. From the last score to the log, a member computes for 6 ms, and from the commit to the acks for 8.

The mean also hid the coordinator. It spent a further 290 ms a second on about 800 proposals, and every round waits for its plan and its commit.

## Result

| Cores of the event loop | Mean, before | After | Coordinator, before | After |
|---|---|---|---|---|
| 24 servers, rounds of 9,500 steps; both versions at the same time, once | 0.336 | 0.311 | 0.455 | 0.389 |
| 56 servers, rounds of 14,000; one run each, at different times | 0.312 | 0.350 | Not recorded | 0.665 |
| The same, scaled by the time of the unchanged `submit_step` | 0.312 | 0.289 | | |

The first row lacks the changes to the histograms and the garbage collection. **The gain is about 7% on a mean server, and 15% on the coordinator of 24.**

| Change | Its own gain, in ms a second unless stated |
|---|---|
| A message on an idle connection is written at once, if it fits the uplink's window and overtakes nothing. It formerly took three iterations of the loop. | With the next row, `send_message` and the senders' tasks fall from 44 to 34 with 24 servers. The uplink's task, which took 3 with 56, now seldom runs. |
| The envelope's commit id is cached, and a frame is parsed with fewer calls | Receiving: from 60 to 52 with 24 servers |
| Admission loops over lists, and has the sessions' step numbers when the round closes. 3,000 random rounds gave the old results. | Alone, for 13,440 steps in batches of 20: from 92 to 38 ms, and from 7.5 to 0.3 ms before the plan. With four batches a call, from 43 to 19 ms; with 56, **from 15 to 28**. On the coordinator of 24: from 73 to 39. |
| Above 35 members, the interval between batches grows with the pool | 44% fewer proposals with 56 members, by construction, for 39 ms more between two. Not measured alone. |
| Above 24 members, the periodic membership decision slows with the pool. Failures still start one at once. | From 14 to 7 with 56 servers, scaled |
| Counting copies visits a set's holders instead of all servers | Counting took 9.5 with 56 servers, and now 5.6, scaled |
| Rehearsal lets a round's acks leave before it updates the statistics | 6 to 8 ms of CPU time move behind the acks. Not measured as a latency. |
| Sparse histograms are counted by sorting | Removes a dense array of 3 MB with 200 sites, which was in 4 of the 12 longest stalls, of 26 to 38 ms |
| The session table reserves its address space above 4,096 rows | Removes one stall of 45 ms on every server at 65,536 devices |
| A garbage collection starts after 100,000 new objects instead of 30,000 | Not established. Single stalls of 47 to 100 ms looked like collections, and the last run had none above 35. |

**A wrong first version.** Admission kept a tuple for each step. A round's tuples would start garbage collections on the coordinator, so it keeps lists of integers.

## The front end

Its CPU time for a step on an open connection was not cut. `experiments/front_end/measure.py` gave 0.38 ms. Of 127 samples, 28% were TLS reads and the loop, 17% SHA-256, 17% the write to the link and 15% TLS writes.
Only the link could go, for about 0.03 cores. A new connection costs about 1.7 ms, which may explain the clusters' 0.76 ms a step: in a run of 30 s, a fifth of the steps open one.

## Left

The coordinator of 56 still takes twice a mean server's time, and a third of that is admission. Answering proposals in groups would halve that part, for a few milliseconds of delay.
A coordinator could also own no tile. The history's scrub takes 7 to 9 ms a second at any load.
