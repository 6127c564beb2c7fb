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

One thread needs 5 s for a note of 256 tokens, and at light load a round has fewer microbatches than a server has threads.

| Option | Verdict |
|---|---|
| Shorter microbatches | A note cannot be split, and a microbatch of 24 tokens already waits for the memory. |
| All threads on one microbatch, with barriers | The norms, attention and losses would need splitting too, or seven threads idle during them. |
| **A thread without a task takes columns of another's product** | It costs nothing while all threads are busy, and changes no bit. |

A product is offered in parts of a million weights if it has at least three, so no product of the reference model is.

## Measurements

All ran at the lowest priority or on shared cores of a Zen 4 machine with a load average of 40 to 190, so **only CPU times and memory are meaningful.** `experiments/scheduling/shared_products.py` alternates the variants.

| Pythia-1.4b, rank 64; 3 threads; three repetitions | Shared | Unshared |
|---|---|---|
| CPU time for 32 tokens, in rounds of 20 steps | 1,206; 1,027; 1,034 ms | 1,147; 1,084; 992 ms |
| Duration of those rounds | 12.8; 5.8; 6.0 s | 11.5; 6.2; 5.7 s |
| Duration of a round with one note of 128 tokens | 4.1; 3.2; 3.9 s | 4.9; 4.5; 4.4 s |

The reference model took 14.2 and 14.5 ms beside them, and with 6 threads 15.9 and 16.9 ms beside 1,100 to 1,170. So a step costs about 70 reference steps, as the count of multiplications predicts, where every weight costs 82.
The gain of sharing on dedicated cores is unmeasured. The optimizer takes 0.6 to 0.8 core-seconds a round, and adding the updates 0.06.

At 9.6 ms for a reference step (1433), 24 servers compute 285 steps/s. Gradients and updates are 75 MB a round and momenta 50 MB, or 0.5 to 0.8 s at 1.25 Gbit/s. So 220 steps/s needs about 1.75 s of
computation a round, which gives the default `target_round_seconds` of 2.5, and the limit of 1 GiB of activations.

`large_pool_gaps` ran three servers on four cores that other work shared. Rounds there took 2 to 8 s without any event. The longest gaps in acks were 17.0 s over the 32 rounds around a snapshot,
5.1 s with a backup, 10.8 s with a join and 6.7 s with a crash, against 6.7 s in the 10 s before them. **That does not show whether the target of 6 s is met.** The log peaked at 3.0 GB, and memory at 6.52 GiB.
One server with 8 threads and rounds of about 650 tokens reached 6.95 GiB after 29 rounds and a backup, and was still rising by 0.02 GiB every three rounds.

Against float64 on unrounded passes, 1,500 steps of MaintNorm on Pythia-70m with trained adapters of rank 32 had a largest error of 0.019 standard deviations and an RMS of 0.0027; with float16 uploads, 0.046 and 0.0060.
The limits are 0.25 and 0.008. Pythia-1.4b's errors were not measured. Two real devices trained it for 10 steps on one server, `verify --deep` passed, and a completion and a PEFT export succeeded.
