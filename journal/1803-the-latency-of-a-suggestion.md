# The latency of a suggestion

`benchmarks/pool/completions.py` with a round trip of 40 ms. The rows below ran on a machine with a load of 40 to 75 on 32 cores, and the typists' two cores were nearly
saturated, so compare only within a table. [The manual](../docs/completions.md) has the final figures.

**The aim of 100 words a second with a p90 of 300 ms is missed.** Five runs on 8 cores answered 85, 95, 87, 95 and 63 a second, with a p90 of 622, 480, 490, 379 and 815 ms; the last two
have the limit of 10 tokens. The thread computes for only about 0.6 of a core when it is saturated. [2040](2040-why-the-completions-thread-saturated.md) later found the cause.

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
| 1 | 0 (chosen) | 59 ms | 96% |
| 2 | 0 | 72 ms | 89% |

Dividing gains nothing: a batch waits for its slower part, and each part reads all weights (`experiments/removed/divided_completion_batches.patch`).
Copying a batch's inputs in one NumPy call, instead of releasing the GIL for each row, gave no gain beyond the noise.

[0230](0230-review-of-slow-members-and-history.md) chose niceness 10 when a burst could take 10 s of a core. The same CPU time is taken from training either way, and it is now at most 2.5 s for each of the server's threads.

Batches of 64 rows instead of 256 lowered a request's mean from 50 to 41 ms in one pair of runs: above 12 rows a batch gains no speed, and its first request waits for its last.

At first the event loop selected the weights for every batch. With 300 words/s offered, the model then answered 44 a second, fewer than at 75: the thread was idle for half of the time, and
admitted searches queued behind new ones until the version changed under them. The thread now takes batch after batch, continued searches first, and the same run answered 89.

Each commit makes every search in progress compute its rows again. That is the tail of the latency, and the price of probabilities from one version.

A packed int16 copy of a small model's average was measured with the adapters' product at rank 1, and not built. The usual batch has about 20 rows, and packing both copies of a version takes 26 ms.

| Rows | 3 | 12 | 24 | 48 |
|---|---|---|---|---|
| float32 in place, ms of CPU | 4.3 | 5.7 | 8.8 | 15.5 |
| Packed int16 | 4.6 | 5.8 | 6.8 | 9.1 |

In later stages of one run, the model had trained on the repeated load for minutes, and a search averaged 85 rows instead of 27. With 300 words/s offered it then answered only 31.
The probable cause is a word that never ends, which was followed up to the row limit with a round trip for each row. A search now ends 10 tokens from the prompt.

## The device

BLAS repacks the weights for every matrix product, which dominates with few rows. The front's products on one core, from memory, in ms:

| Rows | 1 | 3 | 6 | 15 | 30 |
|---|---|---|---|---|---|
| One product | 1.7 | 3.9 | 3.9 | 6.2 | 7.3 |
| Row by row on cached blocks (up to 8 rows) | 1.5 | 1.9 | 3.3 | 6.1 | 10.9 |
