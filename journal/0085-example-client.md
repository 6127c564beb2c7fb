# A second client, from the protocol page alone

## Problem

The Python client shares its replay code with the verifier, so nothing showed that `docs/protocol.md` suffices.
The example was written and passed the golden vectors before its author read any of the package's source.

## Options

| Option | Result |
|---|---|
| Java | Maven Central was not available. Debian has MessagePack for Java but no ONNX Runtime. |
| TypeScript, `onnxruntime-node` | Chosen. The package contains the native CPU runtime and works with install scripts disabled. `node_modules` is 324 MB. |
| TypeScript, `onnxruntime-web` | Not tried: a handheld would use the native runtime. |

## Results

The golden vectors, including the 20,000-step run with decay, passed on the first run, and so did the tests against a
pool. On the reference model, 20 steps and the download took 4.1 s of CPU time on a busy machine (one run), and the
digest equalled the Python replay's.

An equal digest says nothing about the forward pass: a client that uploaded noise would reach it too. A second test
gives each client the same note and seed on identical pools, and compares the token count, loss and scalar.

## What the page lacked

| Gap | Effect on the first version |
|---|---|
| A bundle request can be refused or rejected. | It treated that response as a checksum failure and ignored its retry-after. Found by reading the server afterwards. |
| It said that `begin` returns the ack of any committed sequence; only the last one does. | None: `behind` was handled. |
| Whether `behind` precedes `paused` and `finished`, and whether a grant must be used | It assumed the first for `finished` only, so a restore did not exit while the job was paused. |
| How to treat special tokens as text; the JavaScript tokenizer has no such option. | It removes them from `added_tokens`, which matches Python in the test. |
| The seed's range was stated only under "Hashes". | None, but it decides whether a JavaScript number suffices. |
