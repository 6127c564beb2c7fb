# Overlapping rounds in the engine

**Problem.** On 8 servers, the compute threads used 4.3 of 8 cores. They stopped for the last tiles' exchange, the
commit and the update of the weights (0006). A gradient applied one round late would fill that gap, but costs 2.2
points of accuracy. So the next round must start on staged weights, layer by layer, and an abort must leave no trace.

## Design

**A round packs its own version.** Staging only publishes the address of an update. Packing a tile is a task of the round
that reads it: copy the committed float32 tile to scratch memory, add the staged updates, and pack. The commit adds the
update again, under the tile's mutex.

| Alternative, not built | Why not |
|---|---|
| Pack when an update arrives | The previous round may still read that tile, and a search for a non-finite step reads it again. A member without steps would pack for nothing. |
| Keep a float32 copy of each staged version | It would save part of the commit's 10 core-ms, for 4 more bytes a weight. |
| Two packed copies | Only gradients overlap with the next round, and they read no weights. |

**One round owns the packed weights,** until its last stage ends. The next then queues for the threads.

**Activation memory.** The earlier round's gradients still read its activations. The first design alternated between two
arenas that doubled when full. That was a mistake: on 8 servers they reached 2.2 and 2.7 GB, and each growth faulted every
page again and unmapped the old arena with the GIL held. Now one arena is reserved once. A round starts with the microbatches
that fit 128 MiB of its own, and the others wait for the earlier round's end. The effect on a real pool was not measured here.

**A deadlock, found on paper.** A round with a non-finite gradient must run again to find the step, while the next round
holds the threads and waits for updates that depend on it. A round that has emitted nothing therefore yields to an earlier
version, and starts again.

**Order.** The trace records the first stage that reads each matrix. That gives both a stage's dependencies and the order
of the gradients. Before, a gradient ran as soon as it could, head first, and the minus pass hid the exchange.

**Waiting.** Threads polled every 50 us. They now sleep on a POSIX condition variable, which a test checks by their CPU time.
Their niceness rose from 5 to 10 (0151).

## Results

`benchmarks/engine/round_overlap.py` emulates one of 24 members: each update arrives a fixed delay after its gradient has passed a
link of 150 MB/s. These runs used random weights of the reference shape, 16,000 tokens a round, int8 kernels and 8 threads on
Zen 5 cores **that other processes also used**. Each cell has three alternating runs of 4 rounds: the period in ms, and the
share of it that the threads spent in tasks. That share includes time spent preempted, so idle cores would show a lower one.

| Variant | Delay 50 ms | 100 ms | 200 ms |
|---|---|---|---|
| Each round starts after the commit | 761-932; 80-83% | 812-919; 75-77% | 898-1,024; 67-70% |
| Overlapping, one stage a block (chosen) | 566-597; 99-100% | 653-727; 95-98% | 825-834; 84-86% |
| The first block in two stages | 581-611; 98-100% | 643-672; 97-98% | 761-826; 85-87% |
| The same, and a thread holds the GIL half the time | 627-683; 99-100% | | |

Splitting the first block loses 2% at 50 ms and gains about 4% at 200 ms, which is near the noise, so it was not adopted. With
one stage for the whole forward pass, as before, one run under heavier load gave 94% and 89% at 50 and 100 ms, against 100% and 99%.
The gradients take about 120 ms, which bounds the delay that can be hidden.

Core-ms of one round of 500 steps on the reference job, at a delay of 50 ms:

| Work | Core-ms | Measured as |
|---|---|---|
| Compute threads | 4,426 | CPU time: 79% in stages, 20% in gradients with their encoding, and 23 ms of packing |
| Optimizer on 3 of 57 tiles, and the commit | 27 | CPU time. Alone: 4.8 a tile for 24 gradients, and 10 for the commit |
| Python of the round | 29 | CPU time: concatenation, partition, gradient buffers and emission |
| Event loop | 27 | CPU time, mostly the emulation. Staging all tiles takes 1 |
| Page faults | | 112 a round |

All work beside stages and gradients is thus 2.3%, and was left as it is. A round leaves no cyclic garbage.

With Pythia-1.4b's width, an average and small rounds, the engine held 2.4 GiB for 153M weights and 3.7 GiB for 254M: 14 bytes
for each further weight.
