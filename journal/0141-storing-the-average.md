# Storing the weights' average

**Problem.** An open-ended job exports a running average of the weights. Every member must hold the same bits of it,
after catch-up, log replay and restore too, and the logs, snapshots and backups of 0.1.0 have none.

## Where the average weight comes from

| Option | Consequence |
|---|---|
| An argument of the commit, computed from the ledger | Catch-up applies updates tile by tile, at versions that differ from the ledger's. Logs and catch-up messages would each need the weights of past versions. Not built. |
| 8 bytes before each tile's update (chosen) | Whatever applies an update moves the average. Replication, its formats and its simulation did not change. |

The owner of a tile computes the weight once, so it may use `pow`, whose last bit differs between C libraries. The
members then apply a subtraction, a product and a sum in float32, without fused multiply-add. A test compares those
bits with NumPy's.

## Whether a tile has an average

No setting decides this; the data does. An update without the 8 bytes has the weight 1, which makes the average equal
to the weights, and such a tile stores, exports and hashes none. So the updates and tiles of 0.1.0 mean what they
meant, and their digests, which manifests and backups record, are unchanged. The average's pages are never touched in
a job without one.

## Cost

The average doubles a snapshot's tiles, and adds 4 bytes of memory for each weight of the back. It is updated and
hashed right after the tile's weights, while those are in the cache. The whole commit of the reference model, average
included, takes 10 core-ms, on AMD EPYC (Zen 5).
