# GIL transfers and wake-ups for each tile, and three servers of a large back

**Problem.** [0450](0450-one-server-at-real-size.md) left a stall of 0.38 s without a cause, and no pool of several servers had run with two open rounds.
**We found the work that competes with the event loop, and removed much of it. The limits on the stall and on the restart were still missed on this machine,** whose host
stole about a quarter of the busy CPU time.

## The cause

`large_pool.py` ran with a timer of 20 ms on the event loop, a callback of the garbage collector, and `py-spy --gil`. After the start, no collection took 30 ms.
There was no single long call either. Stalls of 0.1 to 0.2 s came in dozens, and the loop's own thread used about 10 ms of CPU time in each.

The optimizer's threads had 65% of the samples that held the GIL. A round of Pythia-1.4b has about 4,600 tiles, and each caused these costs:

| Cost | Change |
|---|---|
| The check for huge or non-finite results used NumPy, which releases the GIL for each pass. | One kernel that keeps the GIL (`compile_short_entry_point`) |
| Two arguments of the optimizer's kernel contained an enum, so Numba inferred their types in Python. That was 15% of the samples. | They contain integers. |
| Staging woke all compute threads, and each scanned about 10,000 tasks. That cost is quadratic in the tile count. | Only the last tile of a matrix wakes them: about 90 times a round. No stage can start on a part of a matrix. |
| The log wrote each update with at least one system call. | `pwritev` writes 1,024 at a time. |

Our explanation of the stalls is that every transfer must wake another virtual core, which a busy host delays. A process that only slept on the same cores woke at most 38 ms late, in 15 s in which the loop stalled for over 100 ms.
None of the changes affects a bit of any result, and a model-labelled review found no defect in them.

## Gains

The first two changes alone, on 8 threads of the contended machine. Old and new alternated twice, with three timings in each process. A single thread took 7 to 11 ms.

| Code | Milliseconds for a tile on each thread |
|---|---|
| Before | 30, 18, 13; 23, 33, 17 |
| After | 11, 10, 8; 6, 9, 14 |

**On a quiet host, no gain is established.** The table has periods of `round_overlap.py` on 8 cores with AVX2, alternating between f3b5c29 and 6eb8099. It covers the first three changes. The last two were not measured alone.

| Model; members; steps a round | Before, s | After, s |
|---|---|---|
| Pythia-1.4b; 3; 4 | 6.56, 6.28, 5.30 | 5.61, 4.97, 5.39 |
| Pythia-1.4b; 24; 4 | 4.06, 4.15, 4.07 | 4.03, 4.12, 4.50 |
| The reference model; 8; 100 | 0.500, 0.500, 0.488 | 0.487, 0.457, 0.490 |

`large_pool.py` ran once before and once after those two changes, on SQLite. The stolen time was not recorded for the first run, so the rows are not comparable.

| Code | Tokens/s | Reduction, first 12 rounds | Longest stall | `kill -9` to an ack | Longest gap between commits | Peak | Bundle |
|---|---|---|---|---|---|---|---|
| Before | 100 to 240 | 11 s | 0.22 s | 93 s | 56 s | 23.0 GiB | 84 MB/s |
| After | 90 to 170 | 7 s | 0.21 s | 95 s | 70 s | 20.9 GiB, with smaller rounds | 80 MB/s |

To rule out a regression, an old and a new server of Pythia-1b then ran at the same time, each overloaded for 200 s on 8 cores, which they swapped between pairs.
The new one had all four changes, and that of [0480](0480-sudden-starts-and-the-capacity-estimate.md). The host stole about 30% of the busy time. A round has about 70 steps, so the gain is one or two rounds.

| Pair | Acked steps, before; after | Longest stall, s |
|---|---|---|
| 1 | 564; 609 | 0.57; 0.18 |
| 2 | 675; 748 | 0.30; 0.29 |
| 3 | 539; 670 | 0.28; 0.12 |

**Wrong guess.** The second run of `large_pool.py` also kept the GIL while it woke the compute threads. Those wake-ups then had 12% of the GIL's samples, which led to the third change.

An idle server sends a file of the bundle's size at 133 to 147 MB/s over loopback. Over half of that CPU time is the kernel's, so we changed nothing there.

## Three servers with two open rounds

Pythia-1b has a back of 808 million weights, so it has the settings of a large back, and three such servers fit on one machine. Each had 4 cores, on a three-member etcd, with the real weights and the first two changes.
For 1,000 s, 300 devices of the load generator offered 4 steps/s beside 6 device processes. The pool acked 3,066 steps in about 60 rounds, with a median latency of 97 s.

| Event | Result |
|---|---|
| `export`, then `backup` | 81 s and 137 s, with no new epoch |
| `kill -9` of one server | The next commit followed after 42 s. The server joined 104 s after its restart. |
| Another server and its disk are lost | The next commit followed after 57 s. Its replacement joined after 81 s. |
| Each join | No commit for about 50 s |
| Throughout | No healthy server was expelled, and one was demoted. At most 13.2 GiB; the longest stall was 0.40 s. |

An error in our script then killed all servers and etcd. After their restart, `verify` passed P1 to P5 for the device processes, and all but P3, which it cannot show, for the load generator.

A round took about 17 s, so **acks resumed after about three rounds, not two.** The likely cause is that a new epoch's first commit waits for a snapshot, which is the whole state in a pool of three, and a sixth of it in one of 24.

## Left

- **Admission assumes that a round's fixed cost equals 64 tokens, and with Pythia-1.4b it is 200 to 440.** Rounds of 43, 117, 362, 961 and 3,719 tokens took 1.2, 2.3, 3.6, 5.6 and 18.9 s.
  A first round of one step therefore gave a third of the true speed. Devices got reservations up to 2 minutes ahead, and the rounds of that time had 18 to 66 steps instead of about 100.
  A constant of 256 fails two tests of admission, whose simulated servers have a cost of 100. Untried: measure the cost in the warm-up, with two round sizes.
