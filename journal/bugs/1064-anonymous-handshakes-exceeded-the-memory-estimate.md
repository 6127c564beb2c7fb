# Anonymous handshakes exceeded the memory estimate

**Found by.** An independent, model-labelled test of [0706](0706-anonymous-headers-take-gigabytes.md), in which 2,000 connections took 166 MB,
and our measurements after it.

**Symptom.** A small job's estimate was 621 MiB, of which its idle server and front end took 425. At a limit of 2,492 anonymous connections:

| Each connection sends | Growth of the front end, in MiB |
|---|---|
| A handshake, and nothing else | 145 |
| Unfinished headers | Up to 196 |
| Only a ClientHello, while further connections displace it | Up to 374; after the fix, 224 |
| Most of a ClientHello of 131 KB | 624 |

**Causes.** The limit on headers did not cover TLS. A displaced handshake was cancelled, and aiofastnet then keeps its buffers until the
handshake's timeout, so their number had no limit. A failed one stayed in a reference cycle. The estimate had no term for connections.

**Fix.** The listener shuts the socket down instead, and clears the frames of the resulting exception. Both estimates include 1,200 MiB for the
4,096 connections. A lower limit on handshakes would need less, but would close those of devices on slow links when a fleet reconnects.

**Tests.** `test_failed_handshake_frees_its_buffers_at_once` and `test_limit_of_anonymous_connections_fits_in_the_memory_estimate`.

**Cost.** `serve` requires a machine with 1.2 GiB more.
