# Lost optimizer state

**Problem.** After servers 0 to 2 of five lost their disks, every survivor served the committed weights from
memory, but no round started: an owner waited without limit for optimizer state that only those disks had.
`backup` failed for the same reason. `status` reported 3 copies, because it counted reachable member ids.

**Decision.** An owner that has the weights asks for the state for five lag timeouts (20 s by default), then names
the tile in its proposal. The round's ledger update lists those tiles, so the manifest hash covers the reset, and
snapshots, backups and deep verification all see it. Until that round commits, nothing is lost: the next epoch asks again.

| Option | Verdict |
|---|---|
| Reset at once | Three restarting servers would cost their state, although they return in about 10 s. |
| Wait for minutes, or for an operator | No device trains meanwhile, for the sake of replaceable data. |
| Keep every tile's state on every member | Multiplies the traffic of each round, to protect replaceable data. |
| Record the reset only in the manifest | The log is truncated, and deep verification needs every reset since step 1. |

Time without the metadata store does not count, since holders cannot start then. Adam's bias correction
restarts with the state: with the pool's update count, the first step would be (1 - momentum) / sqrt(0.05) times
its proper size. The effect of a reset on accuracy was not measured.

A backup waits only one lag timeout, because it changes nothing in the pool and is most urgent in this state.

**Spilled tiles.** The first design left the weights in memory until the next commit. A pool of five that loses three
members cannot commit until a server is added (journal/0112), so restarting the survivors would have lost acked steps.
Each member therefore writes every tile without a reachable copy to its own disk, until the next commit. These files
hold no optimizer state and are not counted as copies, and `recover-metadata` does not read them.

**Copy count.** A holder counts if its process wrote the round, or if it found the snapshot and every later manifest on
its disk. The count is the minimum over tiles. Blob checksums are verified only when a blob is read.
