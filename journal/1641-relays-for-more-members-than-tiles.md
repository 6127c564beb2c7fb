# Relays for more members than tiles

**Problem.** An owner receives one gradient from every member, and sends its update to each. The reference model has 57 tiles, so of 96 members, 39 owned nothing, and the others' traffic grew with the pool.

| Option | Verdict |
|---|---|
| Slices of tiles | Rejected. Muon needs whole tiles in large rounds (0262). |
| Another member sums the first gradients, and passes the float32 prefix on | Not built. It keeps every bit, but a prefix is as large as 8 gradients, and a chain grows with the pool. |
| Groups of about 16, each with a relay for every tile (**chosen**) | A relay has 3 or 4 tiles at any pool size, and an owner one message for each group. |

A relay's sum has 16 levels, which adds about a fifth to the gradients' squared rounding error. Its effect on accuracy was not measured.

**No plan is committed.** The bits depend only on the groups, and on each tile's arithmetic, which its relays share with its owner. The number of groups is a function of the highest rank with a step, so
deep verification derives both from the step records. Who relays can change in any round. A real pool of 7 servers, forced into groups, passed `verify --deep` through a restart.

## Results

The method is that of 1640, at light load, with one run of two rounds each. The slowest member's last gradient is at 92 ms with 56 members, and at 102 ms with 96.

| Members | Exchange | Staged, ms | With all states, ms | Most that a member sends, MB |
|---|---|---|---|---|
| 96 | Without groups | 326 | 415 | 23.0 |
| 96 | **Groups** | 213 | 279 | 18.7 |
| 56 | Before 1640 | 318 | 318 | 25.4 |
| 56 | **Without groups** | 247 | 349 | 25.4 |
| 56 | Groups | 190 | 252 | 19.2 |

With 56 members, one owns two of the benchmark's 57 equal tiles, as some would after any demotion. Its link sets the time, and the last state arrives later than before. Groups still start above 64 members, because their effect on accuracy is unknown.

## Slow relays

Only a member's group receives its gradients, so a majority of that group decides whether it is late. At first a relay also forwarded its updates to its own group. In the simulation, a slow relay then delayed
only that minority, which the next plan left out and counted as late. A relay's tiles now go to different groups, so the round waits, and the relay is demoted. From about 130 members on, those groups are a minority again.

## Left

Scores still go from every member to every member. Each needs every step's 90 bytes for its ledger, so a tree would save messages but no byte.
