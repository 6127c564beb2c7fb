# Deferring a device's updates

**Problem.** Each ack read and wrote the whole float32 front: 2.8 to 4.1 ms. An int8 copy (0210) must follow those updates too, and a typical
one, 1e-4, is far below its quantum.

**Design.** `Front` only records an update, and adds the batch when its weights are read, by the exact product of 0035. The int8 copy stays
fixed. Later updates join the perturbation as further rows of its float32 low-rank term, so the passes still see every ack, and the graph has no
further node. When the term is full, the device quantizes its exact weights again, directly after an ack.

**The interval.** Each row costs 21 µs a step (5.55, 6.15 and 6.9 ms with 0, 31 and 63 rows) and 64 kB. Quantizing takes 20 ms.

| Batch | Exact update, blocks of 2^21 weights | Blocks of 2^17 (kept) | All costs per step |
|---|---|---|---|
| 24 | 45 ms | 15 ms | 1.7 ms |
| 64 | 74 ms | 24 ms | 1.35 ms |
| 128 | 96 to 115 ms | 39 ms | 1.8 ms |

**Wrong guess.** 0162 found that a batch costs 1.7 ms a step, and took that for arithmetic. It was 8,000 to 12,000 page faults: each
temporary of a large block was mapped anew. With small blocks, a product also pays from 8 updates instead of 24.

**Failure: a fixed interval.** With 64 for all, 620 devices that had started together on 8 virtual cores all quantized at once. For 15 s, only
20% of their steps were on time. The interval is now 33 to 96 steps, chosen by a seed.

**Allocating late.** For up to 256 updates, digests and quantization stream the base file through the batch, block by block. That took 60, 73,
91 and 108 ms for 64 to 256 updates, against 45 with allocated weights. Loading the front into fresh pages took about 85 ms in a virtual machine,
and a device on a short visit never needs them. Until its first quantization, a device shares the base front's int8 copy with forked processes.

**Not built.** Omitting the low-rank term would save 0.7 ms, but 32 missing updates are 1.4 times epsilon, so the scalar would belong to other weights.
The term in int8, as further rows of the codes, would save about 0.5 ms by its operation count, and needs a scale for each row.

**Interruption.** Weights can now change outside a commit, in a digest or a completion. A front whose batch raised refuses every read, and the session
opens the state again from the ack log.

Replay gives the digests of release 0.1.0. 512 steps took 4.2 and 5.3 ms each against 5.3 and 6.7 at Pythia-1.4b's shapes, and 0.31 and 0.44 against
0.35 and 0.64 for the reference model, on busy cores.
