# Uploads on a lossy link

**Problem.** With 2% loss each way and a round trip of 40 ms, transfers added 230 ms to a step at the median and about 350 ms at p99 (1433).

**The limit.** An upload of 51 kB has 36 segments, so 52% of them lose one, which costs a second round trip. With half a batch of the front end, the median cannot be much below 90 ms.

`experiments/front_end/time_uploads.py`: plain sockets, 150 connections that pause for 2.5 s, and 1,200 uploads a row. The times include the reply. Rows with two figures ran twice.

| Variant | First upload, median ms | Later: median | p99 | Reply alone, p99 | Packets from the server |
|---|---|---|---|---|---|
| BBR, delayed acknowledgements, batches of 20 ms (before) | 143; 139 | 95; 92 | 394; 404 | 269; 268 | 13.0; 13.4 |
| Every segment acknowledged | 137 | 94 | 388 | 268 | 27.1 |
| Reno, the only other algorithm that an unprivileged process had here | 138 | 211 | 952 | 269 | 11.4 |
| **A minimum retransmission timeout of 50 ms on both sides** | 141 | 91 | **232** | **130** | 13.3 |
| Of 20 ms | 141 | 94 | 241 | 114 | 13.6 |
| Of 20 ms, and socket buffers of 512 KiB | 148 | 87 | 235 | 109 | 11.7 |
| Of 50 ms, and acknowledgements delayed by at most 8 ms | 139 | 93 | 268 | 130 | 14.3 |
| Of 50 ms, and batches of 2 ms | 130 | 82 | 239 | 128 | 16.8 |

**Decision.** Devices and the front end set `TCP_RTO_MIN_US` to 50 ms, which exceeds Linux's delay of an acknowledgement. Kernels before 6.15 lack the option and keep 200 ms.
The timeout still follows the measured round trip and its variance, so a slow link is unaffected.

**Wrong guesses.** BBR does not restart slow start after a pause, and delayed acknowledgements cost nothing. The tail was a single lost segment with nothing behind it: a reply, or
the end of an upload. Its probe waits for the minimum timeout.

**The median** is near the limit for a connection that has uploaded before. The first upload takes 50 ms more, because the initial window is 10 segments, which only an administrator
can change. In 1433's row of 3,000 steps/s, each of 60,000 devices stepped every 20 s, so nearly every step was a connection's first or second, and needed a `begin` too.
That probably explains its 230 ms. With the real client, the real server and a step every 3 s, a device's mean latency was 118 ms above the server's, 11 ms of it in the load generator (one run of 1,403 steps).
