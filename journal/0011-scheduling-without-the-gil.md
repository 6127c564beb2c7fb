# Scheduling a round without the GIL

**Problem.** With the kernels of 0010, compute alone reached 80% of the GEMM limit, but the whole service
only 43%. Per-thread scheduler statistics showed compute threads asleep for 38% of the time. The machine is
that of 0010, and figures are single runs unless stated.

## The optimizer

Every PyTorch call releases the GIL, and on these virtual machines a waiting thread wakes slowly.

| 57 tiles, 8 threads | Optimizer | Context switches | Apply |
|---|---|---|---|
| PyTorch operations (240 and 20 ms on one thread) | 467 ms | 19,300 | 76 ms |
| About seven kernel calls a tile | 87 ms | 550 | 20 ms |
| One call a tile; for apply, one a thread (chosen) | 36 ms | 54 | 7 ms |

Raising glibc's mmap and trim thresholds changed nothing: page faults were not the cause.

## The passes

One server, 400 steps/s offered. The event loop used 0.55 to 0.65 of a core.

| Scheduler | Acked steps/s | Compute of 5 and 30 steps alone |
|---|---|---|
| Python priority queue of tasks of 3 to 25 ms, 8 threads | 272 | 48-63 and 86-90 ms |
| The same, 12 threads | 207 | |
| The same, 7 threads | 299 | |
| Compiled task graph (chosen) | 334; 339 | 23 and 52 ms |

Each thread now makes one call a round, claims tasks with atomic operations, and reports finished tiles
through a pipe. Worker processes would also avoid the GIL, but need shared memory for the weights, the
activations and the uploads; they were not built.

| 256 steps, engine alone | Compute, share of the limit |
|---|---|
| Undisturbed | 82-90% |
| A Python thread holds the GIL half the time | 79% |
| Another process spins on one core | 77% of the limit measured beside it |

Cancellation stops all threads in 5 to 35 ms on the reference model (20 trials). It waits for running stages,
so it takes longer on a larger model.

**Niceness.** At 380 steps/s offered, in three alternating pairs, compute threads at niceness 0 gave 342,
374 and 334 steps/s, and at 5 gave 368, 378 and 378. The event loop's time on the run queue fell from 24-29%
to 14%. The cost is that other processes on the machine also take precedence over compute.

**Digest.** Hashing all weights took 3 ms alone, but needed 18 tasks while the loop was writing acks. Columns
are now hashed while an update is applied, and the digest takes under 0.1 ms. A bit flip in memory therefore
shows one round later.

**Early gradients.** The head's tiles need the forward pass of every token, which is 29% of the work. The
first tile leaves at about 34% of the compute time and the last at 80%. With 100 steps beside three processes
that use about 1.8 cores (medians of 11):

| Largest mean microbatch | First tile | Last tile | End |
|---|---|---|---|
| 192 tokens | 87 ms | 172 ms | 196 ms |
| 100 tokens | 75 ms | 161 ms | 194 ms |
| 66 tokens | 71 ms | 164 ms | 194 ms |
| 100 tokens, 7 threads | 64 ms | 151 ms | 188 ms |

Rounds of up to 4,608 tokens therefore use microbatches of at most 96.

## Result

`splittune bench --servers 1 --server-cores 8 --compare-stock`, with precomputed activations and with
changes to the server and the optimizer state that were made at the same time:

| Run | Steps/s, 99% within 2 s | Share of the limit | Over stock |
|---|---|---|---|
| Fixed rates, 10 s each | 431 | 64.7% | 2.8x |
| Capacity search | 366 | 64.9% | 3.2x |

The cores still idle during persist (8% of a round) and partly during apply (3%).

**Wrong guess.** About 900 GIL acquisitions a round were estimated to cost 3%. The Python code between
kernels held the GIL for about a fifth of the time, probably because each kernel evicts it from the caches.
