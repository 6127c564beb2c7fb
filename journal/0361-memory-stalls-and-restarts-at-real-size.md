# Memory, stalls and restarts with Pythia-1.4b, again

**Problem.** After 0291 and 0244, a server peaked at 25.3 GiB during a backup, stalled for up to 1.46 s, and took 105 s from `kill -9` to its first ack. The
targets were 24 GiB, 0.2 s and 60 s. **A backup now fits, but all three are still missed narrowly:** 24.3 GiB after a restart, 0.26 s and 60.1 s.

Each run below had one overloaded server with the real weights and 8 threads, on 26 cores that other work shared. The load differed, so the times do not show what
one change gained.

| Run | Load average | Activations | Peak | Longest stall | `kill -9` to an ack |
|---|---|---|---|---|---|
| A: `large_pool.py`, with freed optimizer states and the reserved heap | 35 to 52 | 6 GiB | 24.2 GiB | 0.21 s | 98 s |
| B: 55 rounds on etcd, also with the collector's threshold and batched reads; one checkpoint, no backup | 20 to 30 | 5.5 GiB | 25.4 GiB | 0.16 s | 96 s |
| C: `large_pool.py`, also with the narrow momentum | 9 to 19 | 5.5 GiB | 23.3 GiB, and 24.3 after the restart | 0.26 s | 60.1 s |

## Memory

- A deferred round (0290) kept its momentum, although only the last round's is read. It now keeps 0.3 GiB instead of 0.7 or 1.0. A backup frees each tile's state
  once it has written the tile, and a checkpoint holds none.
- **Wrong guess:** less activation memory was expected to lower the peak, and B's was 1.2 GiB higher than A's. Its rounds had fallen below 4,096 tokens, so every
  open round had the wider momentum. A back of 800 million weights or more now has the narrow one from 2,048 tokens. In 0260, that width cost no accuracy
  in rounds of 32 and of 80 steps.
- After C's restart, writes took 12 s instead of 1 s, and the first rounds were small. The higher peak probably comes from three open rounds with the wider momentum.

## Stalls

- The allocator trimmed a round's buffers and faulted them in again while it held the GIL. A large model's server now touches the heap of three rounds' updates on a thread
  at its start, and never trims it.
- A deferred commit took the GIL for each tile. Each thread now makes one kernel call.
- A round of 4,600 tiles exceeded the garbage collector's first threshold. In A, collections of 0.05 to 0.20 s ran about every other round, and one was the longest stall. The
  threshold now grows with the tile count. The reference model's is unchanged.
- C's stall came during the backup, and one of 0.22 s during the replay. Neither was profiled.

## Restart

The replay passed one read for each tile and round to a thread. It now reads all rounds of a tile in one call. Replaying 13 rounds took 16 s in C, against 46 s for 14 in 0291.

| Run | Load | Replay | From the new epoch to the first ack |
|---|---|---|---|
| B | 18 s | 18 s | 60 s |
| C | About 13 s | 16 s | About 31 s |

In B, a full round was waiting. It computed for 13 s, its optimizer took 21 s beside the next two rounds' computation, and its write took 18 s, probably behind a snapshot.
Untried: a short first round that no other overlaps, and no periodic snapshot until that round has committed.

## The bundle (34bb5be)

The bundle's chunks passed through the event loop, where each waited for the GIL. It now uses `sendfile` on threads of its own, and a slow client waits on the event loop
instead of holding a thread. Ranges grow to 64 MiB.

Over loopback, a device fetched the 611 MB from an idle server at 119 MB/s, including its checksums and syncs. From an overloaded server it got 69 MB/s in B, and the benchmark's
plain download got 42 MB/s in A and 72 MB/s in C. That fills a link of 500 Mbit/s under load, but not one of 1 Gbit/s.
