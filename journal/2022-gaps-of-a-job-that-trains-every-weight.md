# The gaps of a job that trains every weight

**Problem.** A snapshot or a change of members should delay acks by at most one round. 1663 showed that for a large model only in the simulation.

**Method.** `benchmarks/pool/large_pool_gaps.py` with four servers of two threads on six shared cores and one disk, at a load average of 27 to 104. Four servers of Pythia-1.4b need 100 GiB, so the model is Pythia-160m: 109M trained weights,
a snapshot of 0.9 GB, and `snapshot_interval_versions=10` as for a large model. A snapshot took 4 to 9 s, or two to five rounds, so the log reached its size limit as a large model's does. The target round is 3.4 s, and the mean round 1.7 s.

| Longest gap in acks, s | 12 steps/s | 9 steps/s, with each snapshot and wait logged |
|---|---|---|
| The 10 s before the first event | 3.3 | 2.4 |
| A join; a rejoin | 3.5; 4.1 | 3.8; 3.4 |
| A snapshot | 3.0 | 3.3 |
| A backup | 3.3 | 3.7 |
| `kill -9` | 4.9 | 2.8 |
| A planned stop | 4.9 | **6.4** |

**Beyond a mean round, every delay but one was within one target round, and up to 1.9 actual rounds.** `verify` passed P1, P2, P4 and P5 after the first run; precomputed activations give no evidence of P3.

## The longer gaps

- **6.4 s.** The stop came ten rounds after a rejoin, whose handover had not ended: each member first finished a periodic snapshot, and then wrote the handover's. Only two of the old holders remained, so all three members wrote a snapshot before they voted.
- **4.9 s, twice.** In the epoch's first round, one of the three remaining disks took 2.6 to 3.2 s instead of 0.25. The cause was not traced. The guess was a hole in that disk's log, but the second run logged no skipped round, and did not repeat the delay.
- A snapshot that starts with spare space is not paced. If it uses that space up, one round waits for all of its rest, here for 2 s. Only a log that crosses 4 GB during a snapshot does that.

| Not built | Why |
|---|---|
| Vote without the snapshot when two holders remain | Acks would depend on pieces with two copies (0251). |
| Let a planned stop wait for a handover's end | It removes the longest gap from rolling restarts, and is the next thing to build. It changes the departure's timeouts, which need the fault schedules again. |
| Abandon a periodic snapshot for the handover's | It halves the handover, but a log at its size limit would lose the progress that its rounds have waited for. |
