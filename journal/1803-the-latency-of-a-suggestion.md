# The latency of a suggestion

`benchmarks/pool/completions.py` with a round trip of 40 ms. The rows below ran on a machine with a load of 40 to 75 on 32 cores, and the typists' two cores were nearly
saturated, so compare only within a table. [The manual](../docs/completions.md) has the figures of a quiet machine.

## The front end

The first version used the relay for infrequent requests. Under load, the front end runs its event loop in batches of 20 ms, and a relayed request needs several of them.
Completions now use the link, as steps do, and the batches last 4 ms for half a second after one. Without completions nothing changes. Both changes were measured together, with 4 cores, 180 steps/s and 40 words/s:

| | A request on the device, mean | A word, p50 and p90 | Answered by the model |
|---|---|---|---|
| Relay | 165 ms | 387, 791 ms | 91% |
| Link and short batches | 93 ms | 238, 413 ms | 100% |

## The server's thread

With 6 cores, 300 steps/s and 75 words/s, the thread got about half of a core while it was runnable. All acks were on time in each row.

| Threads | Niceness | A request in the server, mean | Answered by the model |
|---|---|---|---|
| 1 | 10 | 78 ms | 85% |
| 2, which divide each batch | 10 | 80 ms | 86% |
| 1 | 0 | 59 ms | 96% |
| 2 | 0 | 72 ms | 89% |

Dividing gains nothing: a batch waits for its slower part, and each part reads all weights (`experiments/removed/divided_completion_batches.patch`).
Copying a batch's inputs in one NumPy call, instead of releasing the GIL for each row, gave no gain beyond the noise.

## The device

BLAS repacks the weights for every matrix product, which dominates with few rows. The front's products on one core, from memory, in ms:

| Rows | 1 | 3 | 6 | 15 | 30 |
|---|---|---|---|---|---|
| One product | 1.7 | 3.9 | 3.9 | 6.2 | 7.3 |
| Row by row on cached blocks (up to 8 rows) | 1.5 | 1.9 | 3.3 | 6.1 | 10.9 |
