# Completions as a search of a token tree

## Problem

`short pi` was completed to `short piick`, since the prompt's last token was one that the model never saw before the rest of that word. Each token
took one request, which ran the whole prompt through the device's ONNX graph (two passes) and through NumPy on the server, one request at a time.
Three training servers answered 6 completions a second. The front runs on the device, so every token that the back continues from costs a round trip.

## Who runs the search

| Option | Verdict |
|---|---|
| The server returns logits, and the device searches | 8 kB a row at 4,096 tokens and 100 kB at 50,000. Each client needs the tokens' bytes and the search. A word's probability would mix versions. |
| The server runs the base front itself to draft | More weights in its memory, and not the device's front. |
| The server searches, and names the rows to add (chosen) | One round trip for each level, however many candidates. The search is a pure function of the tree, so it survives a change of server, and Java and `evaluate` get the same words. |

Only the chosen one was built; the first two figures are sizes, not measurements.

## Which weights

The rounds' packed int16 copy holds the live weights, often of a version that has not committed, and completions use the committed average. Packing the
average again would add 2.4 GB at 1.4B parameters, and a repacking for each version. So a new product reads the row-major float32 arrays in place, 8 rows of weights against
3 tokens, while the version is held. Frozen matrices of adapter jobs exist only packed, and use the rounds' product.

The whole pass is one call without the GIL, because a low-priority thread that takes the GIL for each NumPy call also delays the event loop.
One Zen 5 core, the reference back, with other work on the machine, including the search's Python:

| Rows | 1 | 6 | 12 | 24 | 48 | 96 |
|---|---|---|---|---|---|---|
| ms | 2.6 | 2.8 | 3.6 | 6.5 | 12.2 | 21.7 |

The floor is one read of 59 MB. Above 12 rows it runs at 100 to 130 GFLOPS. After the last block's keys, only rows with a query are computed.

## The cache

Each row is its own array, and the kernel follows parent indexes, so a tree needs no copy when it grows or is pruned. A row keeps its activations and the key of the
weights that computed it: the lineage, timeline, version and kind, or a pin's hash. Other weights recompute it without an upload. The entry belongs to the authenticated device and
a random `front_id`, and holds exactly the last request's rows, so the device knows what to omit. A batch that is abandoned because it blocks a commit reads changing arrays, so its rows are invalidated afterwards.

Only a search's first request makes a linearizable read. A later one skips it if it extends that server's own entry and the server has the previous response's version.

## The device

The graph has no input for keys and values and no tree mask, and existing bundles cannot change. With it, each candidate would repeat the prompt twice.
The Python device therefore runs the shared definition in NumPy, with the architecture from `GET /v1/front`. The Java client still uses the graph, on each new leaf's path.

`suggest` has its own connection and thread, since the device's lock is held while a step waits for its ack, and a name lookup ignores timeouts.
