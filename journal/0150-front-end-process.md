# A front-end process

**Problem.** TLS, HTTP and rounds shared one event loop (0052), at about 2 ms of CPU a step. At 11,000 steps/s a server takes 460
a second, which would fill that loop, and a burst of connections starved heartbeats. The target was 0.5 ms a step in all.

## Roofline

Microseconds per step, each operation timed alone in a loop with warm caches:

| Upload | SHA-256 | AES-GCM (OpenSSL 3.0) | TCP send and receive | Socket to the server | 6 copies | 2 responses | Sum |
|---|---|---|---|---|---|---|---|
| 35 KB | 25 | 13 | 11 | 7 | 2 | 18 | 76 |
| 66 KB | 47 | 25 | 18 | 12 | 7 | 18 | 127 |

Copies and the process boundary are an eighth of that, so shared memory was not built.

## Designs

`experiments/front_end/compare.sh --seconds 6`, at `70a6405` on an otherwise idle machine of 32 AMD EPYC cores: 460 steps/s against a
stub pool, with matrix products on all 4 server cores. Each upload arrives in 3 parts. Milliseconds; median (range) of 3 runs. A 6 s window
holds 12 or 13 bursts of acks, so CPU time is divided by the offered steps. It includes the lag probe and the loopback's receive path.

| Design | CPU, one request of 35 KB | Of it on the round loop | CPU, `begin` and 66 KB | Longest loop delay as 2,500 connect |
|---|---|---|---|---|
| aiohttp on the round loop | 0.71 (0.69-0.74) | all | 1.03 (1.00-1.03) | 43 (39-59) |
| httptools on the round loop | 0.57 (0.56-0.61) | all | 0.86 (0.82-0.88) | 109 (65-112) |
| httptools in a thread | 0.83 (0.80-0.90) | 0.16 | 1.37 (1.24-1.46) | 8 (6-10) |
| httptools in a process | 0.75 (0.75-0.75) | 0.13 | 1.17 (1.15-1.21) | 4 (4-7) |
| The same, in batches of 10 ms (**chosen**) | 0.62 (0.53-0.65) | 0.09 | 0.81 (0.80-0.96) | 5 (2-7) |

The aiohttp row is a minimal handler, without heartbeats, rate limits or upload accounting. The chosen design costs about as much as the
best one in the process, and takes 85% of that off the round loop. Batching cannot be done on that loop, which it would block. It adds
up to 10 ms to a request and to its response, only above 150 requests a second. On 8 real servers at 600 steps/s each, a front end
used 0.3 of a core, or 0.5 ms a step; with the round loop's share that misses the target by about a fifth.

**Why it is eight times the roofline.** The profile is flat: interpreter 33%, kernel 18%, libcrypto 16%, libc 16%, uvloop 6%, NumPy 5%.
Batching does the same work for each request and saves a sixth to a third, which points to cold caches after each wake-up.

| Also tried, on a busy machine | Result |
|---|---|
| Batching only the writes to the server | Similar to batching the whole loop, within the noise of two runs |
| One shared read buffer, in place of uvloop's allocation for each TLS record | No gain in CPU time or memory |

## Failures

The front end stores nothing, so its crash is a lost connection, which devices already retry. The server keeps the listening socket and
starts another; the pool does not regroup. The front end exits at the end of its link, so it needs no signal from a dying server. Its heartbeats to
devices follow the server's ticks, so a paused server stays silent.

**Wrong guesses.**

- Replacing aiohttp was expected to save half. It saves a fifth, and a process without batching gives that back.
- Heartbeats that stop seemed enough for a paused server. But its front end still completed handshakes, and a device that
  failed over to it waited for a second timeout. It now refuses steps after two heartbeat intervals of silence.
- Rare full collections let closed connections accumulate through a reference cycle: 359 MB after 3,000, against 199 MB without it.
