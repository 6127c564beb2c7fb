# Transport between servers

**Problem.** Each member sends and receives about 60 MB a round while compute threads use every core and
need the GIL. The traffic must be authenticated, heartbeats must not wait behind it, and a peer must be
heard soon after it restarts or a partition heals. Gloo gave none of these as configured in journal/0002.

The framing and handshake chosen here remain. The connection threads lost on 24 servers: see 0006.

## Options

`experiments/exchange/time_exchange.py --rounds 10 --switch-interval-seconds 0.0005` on 6 virtual machines
of 8 AMD EPYC cores, with BBR, over a tunnelled network that uses their cores. A member sends and receives
47 MB in 512 KiB tiles. Milliseconds per exchange: median (range) over 6 members and 3 alternating trials.
"Busy" adds 8 threads that call small bf16 GEMMs from Python. All columns are in `six_machines.txt`.

| Transport | Wall, idle | Wall, busy | Process CPU, idle | Event loop CPU, busy | Ping, busy |
|---|---|---|---|---|---|
| Gloo, two all-to-alls, unencrypted | 533 (514-560) | 541 (433-736) | 54 | 2 | |
| uvloop, unencrypted (the network's limit) | 361 (295-386) | 429 (347-570) | 69 | 70 | 29 |
| uvloop with mutual TLS | 382 (279-431) | 1,572 (1,090-1,979) | 167 | 264 | 132 |
| Threads and AES-GCM, keyed through mutual TLS (chosen) | 378 (314-458) | 413 (312-533) | 163 | 22 | 20 |

Python's TLS gives up the GIL for every 16 KiB record, which costs nothing until other threads want it.
The chosen design reads a whole 1 MiB record with one `MSG_WAITALL` call and decrypts it into its final
buffer, both outside the GIL. It runs at the network's limit, idle or busy.

**What it costs.** Three times Gloo's process CPU. On loopback, where the network is no limit, Gloo is
faster: 67 against 102 ms for 3 members. And it disturbs compute more. Core-milliseconds by which the GEMM
threads fell behind per exchange, tunnel included:

| Gloo | uvloop, unencrypted | uvloop with TLS | Chosen |
|---|---|---|---|
| 1,071 (-2,090 to 2,234) | 1,704 (489-3,123) | 3,424 (1,675-11,365) | 2,186 (1,377-3,391) |

The measure is noisy, but far above the 430-550 ms that an exchange takes on an idle machine. The likely
cause, not confirmed by a profile, is that a thread preempted while it holds the GIL stalls all others.
Compute that overlaps the exchange should therefore make few, long calls.

## Tuning, each change alone

3 members of 4 cores on loopback of a busy shared machine, 4 trials in 2 alternating runs; medians in ms.

| Change | Wall, idle | Process CPU, idle | Wall, busy | Lost compute |
|---|---|---|---|---|
| None | 73 | 71 | 166 | 313 |
| `SCHED_BATCH` for socket threads | 82 | 72 | 172 | 349 |
| No `poll` for a closed peer before each message | 66 | 71 | 154 | 408 |
| Compute threads at nice 10 (`--compute-nice`) | 62 | 68 | 121 | 316 |
| glibc keeps freed memory (mmap threshold 32 MiB, trim threshold 1 GB, top pad 64 MiB) | 47 | 50 | 122 | 228 |

The idle columns of the nice row change nothing, so they show the noise. The last two rows are settings
of the whole process, not of the transport. On the 6 machines, the two thresholds without top pad were
*slower* (617 ms idle, 498 busy) in one later run that was not alternated with the baseline.

## Reconnecting

`experiments/exchange/time_reconnect.py`: seconds from the end of a partition to the first new heartbeat,
with 7 heartbeats a second; one run each.

| Partition length | 0.3 | 0.5 | 0.7 | 0.9 | 1.2 | 2 | 4 | 8 |
|---|---|---|---|---|---|---|---|---|
| TCP retransmission only | 0.00 | 0.31 | 0.14 | 0.64 | 0.41 | 1.24 | 2.66 | 5.32 |
| `TCP_USER_TIMEOUT` of 0.8 s, then a new SYN every 0.1 s (chosen) | 0.14 | 0.34 | 0.14 | 0.27 | 0.09 | 0.11 | 0.09 | 0.10 |

A queue limit in bytes was rejected: the real model queues 2.4 GB a round for a healthy peer. A message
expires only after 5 s in which its peer accepted nothing.

**Wrong guesses.**

- AES-GCM runs at 11 GB/s on one core, so the chosen design was expected to use much less CPU than TLS. It
  uses the same; its gain is that the work is off the event loop and rarely takes the GIL.
- `cryptography` was assumed to release the GIL. Version 47 does not and 51 does, hence the minimum version.

**Open.** 24 machines, and CUBIC against BBR for these bursts, were not measured.
