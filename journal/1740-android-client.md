# A Java client for Android

## Problem

Warehouse handhelds run Android, and no client ran there. No Android toolchain and no Maven registry were available, so the design had to
make the untested part small: the library has no Android class, and the tests run the same Java and C sources in a JVM.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| HTTP | Apache HttpCore 5 on our own socket | `HttpURLConnection` and OkHttp do not report each `102`, so heartbeats cannot extend a timeout. Not tried. |
| Timeouts | One watchdog that closes the TCP socket | `SO_TIMEOUT` does not cover writes, and an upload to a dead server blocks in one. |
| ONNX Runtime's header | `dlopen`, and 15 entries of its function table by index | PyPI's package has no header, and Debian 12 has no package. conda-forge has one, but users may lack `micromamba`. Static assertions against the header of 1.24.2 confirmed each index, once. |
| The front's memory | An anonymous mapping; the base is a mapping of its file | A direct `ByteBuffer` counts against Android's heap limit. The system can evict the file's pages. |
| Notes | Frames with a CRC in one file | Android's SQLite is an Android class, which a JVM cannot test. |
| The generation of a note | Each ack and each note records the store's count of removals. A key from before the note was added belongs to a removed note. | A log of removals, as in Python, needs the job's state at each removal, which means loading the front. |
| An upload from before a kill | Its keys come from the history. | A log of uploads. Without it, that ack is a `restore` event. |
| The mean step length | Each step's excess lowers the next target. | Python's calibration by simulation is six times as long. |
| Pages of the history | On disk until the chain hash is checked | A month's pages are about 50 MB (estimated), and the heap may have 192 MB. |
| Scheduling | Each attempt is short: a range, a page, 128 replayed acks or a step. One loop handles permission, progress and cancellation. | Callbacks inside each long operation |

## Replay

A month is 290,000 acks, and one pass over Pythia-1.4b's front takes 27 ms, since it is bound by memory. Python uses BLAS, which Android lacks.
Where no addition rounds, their order does not matter. For 8 steps, a row has one of 256 patterns of signs, so a table of the 256 sums
replaces 8 additions by one. A batch of 128 steps then takes one pass and 16 integer additions for each weight.

| Kernel alone, scaled to 101M weights, three alternating runs on a busy machine | ms for each step |
|---|---|
| One pass for each step | 26 to 42 |
| Tables, in loops over scalars. GCC's unroll-and-jam kept them scalar. | 4.6, 5.2, 4.4 |
| Tables with vector types, aligned (chosen) | 2.1, 2.2, 2.0 |
| The same with strips of 16 columns instead of 32 | 1.5, 2.2, 2.3 |

## Memory

The peak is a step of 256 tokens on the base front: the front and the base, 403 MB each, and about 110 MB of ONNX Runtime's buffers.

| Change | Peak |
|---|---|
| First version | 1,190 MB |
| Encoding row by row, without copies of the passes in the heap | 1,184 MB, and 1,141 MB after only 5 long steps |
| Also without ONNX Runtime's arena (reverted) | 1,181 MB after those 5 steps |

With 200,000 notes and 290,000 restored acks, the tiny model's process peaked at 372 MB, within a heap of 192 MB. It took 3.6 s of CPU time to open, 5 s to
index the notes, and 0.2 to 0.4 s for a suggestion from them.

## What the other runtimes found

| Runtime | Result |
|---|---|
| OpenJDK 17 on ARMv7 | `SIGBUS`: msgpack-java writes unaligned longs through `Unsafe`. The library now selects its portable buffers everywhere. |
| OpenJDK 17 on ARM64, with ONNX Runtime, against real servers | Passed unchanged. |
| OpenJDK 8 with `-Xcheck:jni` and ONNX Runtime 1.24.2 | No warning. Three tests that compare activations bit for bit with those of ONNX Runtime 1.32 failed, as the protocol allows. The others passed. |

## What the protocol page lacked

It did not say that the encoding and the keys have byte counts in the payload hash, which characters are whitespace, what
`device.step_tokens_sigma` is, how long a prompt may be, or which heartbeat interval applies before the first grant.

## Kills

Four clients trained for 4 minutes on three servers while they added and removed notes. They were killed 289 times at random moments, and the servers
had 7 kills, 4 pauses and 2 kills of all. No added note was lost, and no removed one returned. `splittune verify` passed for the 4,345 steps, each
digest equaled the Python client's, no note key occurred twice, and a Python replacement found no pass left.
