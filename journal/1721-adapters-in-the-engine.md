# Adapters in the engine

**Problem.** Pythia-1.4b's 1.2 billion trained weights made rounds of 15 s, acks of a minute and servers of 40 GiB. 1720 settles the accuracy of adapters; this entry is about their cost.

## Where the adapters enter

| Option | Verdict |
|---|---|
| Repack `weight + up.T @ down` in each round | It needs the base in memory a second time, 2.4 GB, and 154 GFLOP and a packing of 1.2 billion weights for each version. |
| Merge into the state at intervals | The replicated state is then 4.8 GB again, and so are snapshots, joins and backups. It also learned less (1720). |
| **Two more products in each linear layer** | 4.1% more multiplications at rank 64, and no gradient of a frozen matrix, which was a sixth of a step. |

The factors are ordinary matrices of the tile store, so the log, the average, the decay toward the base, backups and `verify --deep` did not change. A job that trains every weight computes the same bits:
three rounds of two families in both precisions gave equal digests before and after.

- The down factor reads the rounded inputs of its frozen matrix, and so shares that calibration. The minus pass stays a difference through both factors.
- The up factor is stored as `[rank, outputs]`, so that Muon orthogonalizes its `rank` rows. The keys' lower rate then applies to columns.
- Where a layer's gradients are clipped only for its weights, the up factor multiplies them twice: unclipped for the inputs, and clipped for the down factor.
- Completions multiply by the packed frozen matrices. Reading `back.safetensors` for each token would need 4.8 GB of page cache.

## Wider tiles

The first tiles had 512 columns: 1,511 tiles of 33 KB at rank 64. Two servers then lost each other's heartbeats in about every third round, although no event loop stalled for more than 0.06 s.
The likely cause is that messages of that size used the heartbeats' connection. A factor's packed copies are contiguous over any number of columns, so a tile now has up to 262,144 values in any shape,
which gives 259 tiles. In 78 rounds with those, no heartbeat was lost in this way.

## Shared products

One thread needs 5 s for a step of 256 tokens, and nearly every round of 24 servers has a step of over 130.

| Option | Verdict |
|---|---|
| Shorter microbatches | A note cannot be split, and a microbatch of 24 tokens already waits for the memory. |
| All threads on one microbatch, with barriers | The norms, attention and losses would need splitting too, or seven threads idle during them. |
| **A thread without a task takes columns of another's product** | It costs nothing while all threads are busy, and changes no bit. |

A product is offered in parts of a million weights if it has at least three, so no product of the reference model is.
