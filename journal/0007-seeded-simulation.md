# Seeded simulation

**Problem.** Tests on real processes cover dozens of fault timings. Bugs in a commit protocol need rarer ones.

**Method.** `tests/simulation` runs 1 to 7 production members in virtual time. A schedule has 2 to 7 overlapping
faults: power loss at one of 20 protocol points with lost or torn unsynced writes, kills, pauses, partitions,
commits that take effect after their timeout, and full, slow, old, empty or corrupt disks. The model's weights are
integers, from which a reference detects any lost, repeated or reordered update and any lost optimizer state. A
schedule takes about 0.25 core-seconds.

| Run | Schedules | Failures | Cause |
|---|---|---|---|
| Early | 3,300 | 1 | A disk that was full at a server's first start ended the process. It now waits, as a running one does. |
| `4b26d36` | 100,000 | 4 | "Wrong weights". The harness compared an evicted member that had copied the ledger but not every tile, and that served nothing. It now waits for all tiles; a model that did not write the change confirmed that the test is as strict. |
| `f5d26e7` | 100,000 | 0 | |

The first full run had 450,000 epochs, 3.0 million versions, 6.0 million steps, and at least 2,768 crashes at each point.

**Can it fail?** `test_invariants.py` removes nine mechanisms in turn, and a schedule among the first 400 fails for
each. At first these tests accepted any failure, and all passed at once when a missing import broke the schedules.
Each now also checks that its failing seed passes with the mechanism in place.

**What it missed.** Every schedule ends its faults before it checks progress, so it missed a stall that lasted as
long as one partition (0071). It also missed a history scrubber that never returned to old records under load. Tests
on real processes found both. It does not cover the HTTP layer, the transport or the real trainer.
