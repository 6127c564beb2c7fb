# A million devices at 5,000 sites

**Problem.** What grows with the number of devices or sites? The targets are no eviction, no stall of the event loop over 0.1 s, a status within 1 s, and a bounded number of series.

**Method.** `benchmarks/operations/many_devices.py`: three real servers on 4 cores in all, with the tests' tiny job. A signal handler sampled the stack during each stall. Other programs kept the
machine's load average near 100 on 32 cores, which doubles CPU times and adds waits. Each figure is one run. The pool's devices had no enrollments.

| What grew | Before, ms | Change | After, ms |
|---|---|---|---|
| Doubling the session table, in a round's commit | 370 | Above 65,536 rows it reserves address space for 8 million | No copy |
| Importing the ledger, on a joining or restarted server | 540 to 720 | 16,384 rows for each iteration of the loop, into a table that replaces the old one at the end | No stall; about 950 in all |
| Replaying rounds after that | Over 100 | One round for each iteration | No stall |
| Exporting the ledger, for each snapshot, and again to estimate its size | 55 | It is copied in parts of 4 MiB, and the estimate copies nothing | No stall; once 60 |
| Exporting; importing a million enrollments, timed alone | 280; 770 | Their rows lie in fixed chunks, which an export references and an import reads one at a time | 0; at most 58 at once, when their dict grows |
| Adding a round of 50; 1,000; 12,000 steps to the statistics | 6.4; 7.3; 12.6, with 4,096 sites | Only the rows of the round's sites are updated | 2.5; 4.6; 13.1, with 5,000 |
| A status | 950 to 1,390 | The sites' fields are converted by column, and distributions are kept for the 512 busiest sites. The limit of 512 on each server did not bound their union. | 310 to 700 |
| The dashboard | Two tables with a row for each site | 100 rows and a filter | |
| Planning one shard of 100,000 devices | 33,000 | The sites' cumulative weights are cached | 1,500 |

Sites after the 4,096th had no figures, warnings or rehearsal of their own. The limit is now 8,192. In a pool that had passed the old limit, `(other)` stops growing, so rehearsal takes it for an absent site.

| Phase | Steps/s | New epochs | Longest stall, s | Status, median s | Series |
|---|---|---|---|---|---|
| First steps, before | 8,150 | 0 | 0.55 | 1.39 | 6,238 |
| A replaced server, before | 1,917 | 1, its join | 0.72 | 0.95 | 5,904 |
| First steps, with half as many in flight | 5,582 | 0 | 0.24 | 0.70 | 6,219 |
| Later steps, two runs | 1,360; 1,375 | 0 | 0.12; at most 0.24 | 0.34; 0.52 | 5,888; 6,190 |
| A replaced server, two runs | 1,153; 1,061 | 1, its join | 0.09; at most 0.24 | 0.31; 0.50 | 5,504; 5,262 |

In the last run, no iteration of a serving member's loop took over 0.08 s of CPU time. The longest were the encoding of the ledger for a peer (78 ms), the status's JSON (45 ms), and bursts of steps.
The command `status` took 1.3 s and the dashboard's first load 1.6 s. **The wall-clock targets were therefore not shown on this machine.** `merge-reports` takes 1.2 s for 1,000 shards.

**Left.** For each round, rehearsal spends 12 ms on the shares of 5,000 sites, and new devices take 5 ms to enter the sorted index. Limiting rehearsal's updates to one a second was tried and removed:
it helps only at light load, when cores are free. A commit waits while a snapshot copies the ledger.
