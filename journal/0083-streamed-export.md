# Streaming the checkpoint in `export`

**Problem.** `export` held the checkpoint twice in memory: as the response body and as decoded arrays
(entry 0020). It now downloads to a file beside the output and maps that file.

Alternating runs with an 823 MB back and one server, on a busy 32-core AMD EPYC machine. The exported files
are identical.

| | Seconds | Peak private memory |
|---|---|---|
| In memory | 10.0, 12.2, 15.3 | 2,263 MB |
| Streamed and mapped | 13.7, 9.6, 10.3 | 617 MB |

The saving is twice the checkpoint's size. The times are within the noise: the server still writes the whole
file before it sends the first byte. Pythia-1.4b was not measured again.
