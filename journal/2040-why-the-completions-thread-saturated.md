# Why the thread of completions saturated

**Problem.** [1803](1803-the-latency-of-a-suggestion.md) missed 100 words a second at a p90 of 300 ms, with a thread that was saturated at 0.6 of a core. The suspects were the GIL, the
niceness and the weights' lock.

## Where its time went

`experiments/completions/probe/` reads the wall clock, the thread's CPU time and its run-queue delay (`/proc/thread-self/schedstat`) around each batch. The rest of a batch is the
GIL and the host's steal. The table has shares of the thread's time, with 8 cores that train, and 100 words a second offered.

| Machine | Computing | Runnable, without a core | GIL and steal | Waiting for a commit | Words a second |
|---|---|---|---|---|---|
| Zen 5, other programs on four of the cores, training saturated | 0.36 | 0.26 | 0.09 | 0.07 | 64 |
| Zen 3, nothing else running, three runs | 0.70 to 0.71 | 0.13 to 0.14 | 0.04 to 0.06 | 0.03 | 50 to 63 |

**All three guesses were wrong as the main cause.** The largest loss is the run queue: the thread has the same priority as the optimizer's threads, the event loop and the front end, so it gets half of a core beside
any of them, and a server without privileges cannot raise it. The work is also too large for one thread that loses a quarter of its time. A word computes 14.5 rows of 28 MFLOP, a fifth of them again after a
commit, and each batch reads 59 MB of weights in 4.5 ms. Python takes a tenth of the CPU time on Zen 3, and a fifth on Zen 5.

## Changes

| Change | Its own gain |
|---|---|
| The store's weights start on a cache line. NumPy had put them 16 bytes after one, so every AVX-512 load spanned two. | A batch of 24 rows takes 6.7 ms instead of 8.0 on Zen 5, and one of 48 takes 11.9 instead of 13.7 |
| A batch's limit of 64 counts the rows to compute. It had counted the cached ones too, so full batches computed 30. | With the alignment and the next change: 73 to 79 words a second instead of 50 to 63 (Zen 3, alternating) |
| A continued search may use the held version after a commit. It had ended the run, and waited for the commit. | Not measured alone |
| Without AVX-512, the product's block is 3 x 4 totals of 8 lanes instead of 1 x 4 of 16, which took 5 loads for 4 multiplications | The products of 12, 24 and 48 rows take 7.7, 11.7 and 22.9 ms instead of 9.7, 16.4 and 33.9 (AVX2 code on Zen 5) |
| A second thread takes batches while 32 rows wait | Below |

The share of the cores is unchanged: both threads draw on one budget. These runs were on a slower Zen 3 host, two at a time, and in some of them the training fell behind.

| Threads | Backlog for the second | Words a second | p90 in ms | Cores |
|---|---|---|---|---|
| 1 | | 66, 86, 71 | 743, 556, 715 | 0.60 to 0.70 |
| 2 | 16 rows | 95, 92, 87 | 613, 641, 660 | 0.86 to 0.88 |
| 2 | 32 rows (chosen) | 90, 101, 101 | 674, 441, 521 | 0.84 to 0.89 |

1803 found no gain in two threads that divide each batch: it waits for the slower half. Independent batches have no such barrier, so a thread that lacks a core delays only its own requests.

## Result

One server of 8 Zen 3 cores, whose capacity `splittune bench` found to be 225 to 228 steps/s, trained at two thirds of that. Nothing else ran on the machine. Real devices on other cores offered 100 words a second at random times,
which was 96.8 in the measured 20 s, with a round trip of 40 ms. The old code ran an hour earlier, on another such machine and with the probe; it could not read the job of the final runs.

| | Words a second | Left to the notes | p90 in ms | Acks within 2 s |
|---|---|---|---|---|
| Before | 63, 50, 53 | 35 to 48% | 636, 775, 779 | 100, 100, 90% |
| **After** | 96.8 in each | None | 332, 298, 277 | 100% |
| After, at 69 words a second | 68.8 | None | 265, 280, 254 | 100% |

**The p90 of 300 ms is met in two runs of three, without a margin.** An idle server's is 235 ms, since the slowest tenth of the searches take three round trips or more.
On 8 Zen 5 cores that also ran the load and another busy program, at 270 steps/s, the model answered 99 and 100 words a second with a p90 of 436 and 562 ms, and 97 to 98% of the acks were on time.

## What gained nothing, or was not built

| Idea | Result |
|---|---|
| Blocks of 6 x 4 or 4 x 4 with AVX-512; depths of 512 to 2,048; prefetching into L2, or two groups ahead | 3% faster to 9% slower at 24 rows. Without prefetching, 31% slower. |
| BBR's pacing delays a long prompt | No: on an idle server, a first request of under 7 kB took 61 ms, and one of 14 to 21 kB 73 ms, with the time to compute its rows |
| Time slices of 0.3 ms (`sched_setattr`) for these threads, the event loop and the front end | The run queue took 0.21 to 0.22 of a thread instead of 0.23 to 0.24, and the p90 was 420 and 636 ms against 436 and 562 |
| Computing during the linearizable read | Not built. The read takes 8 ms of a word, and a server would compute on a state that it has not confirmed. |
| Int16 products | Not built. They would halve the work, but the probabilities would no longer be those of the reported version's float32 weights. |
| Three cores as a model of eight | Useless: equal runs had a p90 of 256 to 711 ms. The threads of normal priority fill two of them. |
