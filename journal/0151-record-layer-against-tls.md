# The record layer against standard TLS, again

**Problem.** Entry 0045 chose a hand-written AES-GCM record layer because TLS gave up the GIL every 16 KiB while compute
threads wanted it. They no longer do (0006), so that reason was gone. A server sends and receives about 23 MB a round, in
about 200 messages each way, on the round protocol's event loop.

**Roofline.** AES-GCM takes 8 µs per 115 KB on each side, and a loopback send and receive 20 µs together, with warm caches: 7 ms
a round. The unencrypted row below is the practical floor, since a round's tiles do not fit in a core's cache.

`experiments/exchange/time_exchange.py --tiles 132 --tile-bytes 115000 --gemm-rows 16384 --rounds 10
--switch-interval-seconds 0.0005`: 4 members of 2 cores on loopback of a busy shared machine. Milliseconds per exchange;
median (range) over members and 3 trials. The first three rows alternated in one run; the others are later runs.

| Transport | Loop CPU, idle cores | Loop CPU, busy cores | Wall, busy cores | Lost compute |
|---|---|---|---|---|
| uvloop, unencrypted | 15 (12-21) | 14 (12-15) | 45 (40-46) | 20 |
| uvloop with mutual TLS, reading into the final buffer | 47 (33-66) | 44 (35-57) | 154 (137-176) | 83 |
| Record layer (**kept**) | 23 (18-30) | 24 (20-30) | 86 (81-96) | 39 |
| Record layer before the changes below | 26 (22-31) | 28 (25-34) | 109 (103-117) | 62 |
| Record layer, compute threads at nice 5, as in the engine | 20 (18-26) | 21 (19-28) | 51 (48-65) | 56 |
| Record layer, compute threads at nice 10 | 22 (18-25) | 23 (18-25) | 34 (32-38) | 44 |

The record layer halves both the loop's CPU time and the latency, so it stays. The system's OpenSSL 3.0 encrypts 2.6 GB/s in 16 KiB
records, against over 7 GB/s for the one in `cryptography`, and TLS adds two copies on each side.

**Changes**, measured only together: a receiving socket stays registered with the loop, a short read is not followed by one
that would block, and a sender yields once per 256 KiB instead of once per message. On idle cores the last raised a ping's round trip
during an exchange from 2 to 4 ms. Not measured: bodies under 64 KiB now take the control connection.

**Wrong guess.** Python's cost per message was expected to set the exchange's latency. Scheduling does: the same work takes
29 ms on idle cores, 86 ms beside compute threads of equal priority, and 34 ms when they have nice 10.

**Detecting an exit.** The control connection is watched for a close and replaced at once; a refused connection is reported.
A close alone is not, since idle timeouts and key rotation also close connections.
