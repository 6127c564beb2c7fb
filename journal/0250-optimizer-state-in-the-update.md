# The optimizer state is part of the update

**Problem.** Most of a gradient's effect passes through the momentum, and since 0146 the momentum was only in memory. On one server,
a crash after an ack reduced that step's effect on its own loss from 2.60 nats to 0.17. 0146 had measured only the final accuracy, which
resets hardly change, and concluded that the state is replaceable. That was the wrong measure: P1 is about each acked step.

| Option | Verdict |
|---|---|
| Write the state on its holders in each round, as 0.1.0 did | Not built. It is exact, but only a holder can reduce a tile, and the state needs its own messages, fetches and backup frames. |
| Log the reduced gradient, and derive the momentum at a restart | Not built. Replay would run the optimizer's arithmetic, which is not bit-exact across CPU types. |
| Define the state as a function of the tile's last non-empty update (chosen) | Every member receives that update and the log stores it. Any member can reduce any tile, which lets a round leave out a late one. Catch-up, snapshots, backups and the digest need no second kind of data. |

The first version appended the existing state to the update (update format 3), which tripled its size. How the state is made small
is a separate decision of the optimizer. The change deleted the state messages, the resets with their ledger field, status field and
warning, and the wait for a silent holder: 885 lines removed and 466 added, tests included.

## Stored state

0.1.0 has the state in each round's entry, 0.2.0 in an entry of its own after a planned stop, and both in their backups. An update
without a matrix installs such a state. `restore` puts those updates into its one round.

An upgraded pool is harder, because only some disks may have a tile's state, and members with different states have different digests.

| Option | Verdict |
|---|---|
| Read it with the tile's last delta | Rejected. The result depends on which disk answers first. |
| Send it as the updates of the first round | Rejected. The round logic would keep a case for old releases. |
| Collect from every reachable server while catching up, then from every member of the epoch, all of which must answer (chosen) | The members end with the same union. Their first snapshot stores it. A server outside that epoch discards its copy and fetches the tiles again. |

A pool of 0.2.0 that crashed has no state on disk. Its tiles start with the initial one, as they would have in 0.2.0.

## Tests

`tests/faults/test_optimizer_state.py` trains one device for 15 steps on 4 real servers, with a power loss of all after 5 steps and the
loss of two disks after 10. The checkpoint has the bytes of a run without failures. The simulation's reference and deep verification
no longer know resets, so every fault test checks the same.
