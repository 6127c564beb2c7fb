# Background work at the peak rate

**Problem.** A round waits for its slowest member, so background work on one of 24 servers delays all. Nothing but the
ledger's statistics had been measured.

## Held-out evaluation and teachers

**Method.** The reference model's engine on two threads and two cores, with rounds of about 2,000 tokens, and each task beside it. Three
alternations on a machine whose other load changed the idle round between 175 and 370 ms. No pool was run.

| Beside the rounds | Round, relative to the idle ones before it |
|---|---|
| Evaluation in a thread of the server (before) | 1.3 to 8, and above 5 in five rounds of nine |
| Evaluation in a process at niceness 19 | 1.1 in the quietest run; up to 1.7 in the others |
| A teacher's start at niceness 0 (before) | 1.3 to 3, for one round |
| A teacher that generates at niceness 19 | 1.05 to 1.3 in the same runs; 1.1 to 2 in the later ones |

Compute threads run at niceness 10. One that shares a core with a thread at niceness 0 gets a tenth of it, and the
others wait for its task. An evaluation takes 5.8 s of CPU, so it stalled the pool for seconds, about once a minute.

**Wrong guess.** The loss was expected to be the core's share, 1/8 for a tenth of the time, and the first fix only made
evaluations rarer in large pools. The measurement replaced it.

| Option | Assessment |
|---|---|
| A thread at niceness 19 | Not built. It would be preempted while it holds the GIL. |
| `SCHED_IDLE` | Not built. It gets a fifth of the share of niceness 19, and `compare` waits for its teacher. |
| Niceness 19 from the start | Beside a busy process at niceness 0 its weight is 1.5%, so 0.5 s of imports would take 35 s. |
| Niceness 10 for the imports, then 19 (chosen) | The rows after the change were measured with the option above. |

Each server also began with its own interval of 10 s, so a pool's first 24 evaluations exceeded the budget, and one wrong clock
could postpone all. The interval is now shared, and each server measures it on its monotonic clock.

## Rehearsal

A teacher yields about 1,000 tokens for a second of CPU, in batches of up to 16,000. A member used to submit a batch at once, up to 90% of
its round budget. Among 24 members one is nearly always in such a burst, so rounds would approach their target duration at any load. The limit is now
60%, against the larger of the member's tokens and the pool's mean. Rounds of 550 ms are at about 80% of the 700 ms target, and get no generated
step. A teacher's process starts with its first step, so a shift change at the peak costs each server one copy of the weights: 13 to 107 ms,
just after a commit. The price is no rehearsal between 60 and 90%. The 60% is reasoned, not tuned.

## The status

`python -m benchmarks.operations.status_cost`: 24 servers, 60,000 devices, sites with weights 1/rank. CPU ms without TLS, HTTP and etcd, three alternations.

| | 48 sites, before | After | 200 sites, before | After |
|---|---|---|---|---|
| Each server's report, on its event loop | 2.5, 2.4, 1.9 | 2.2, 2.3, 1.7 | 3.6, 3.7, 2.9 | 3.3, 2.9, 2.7 |
| Collection, partly in threads | 18, 18, 15 | 15, 15, 10 | 47, 44, 39 | 26, 23, 22 |
| Prometheus text, in a thread (unchanged code) | 17, 15, 13 | 21, 21, 13 | 46, 46, 41 | 49, 43, 40 |

The gain is from counting cells without sorting, and from computing all quantiles in one pass. Many viewers could keep a server
collecting without a pause, so collections are now 20 ms apart for each server. The Prometheus text is the library's, and was left.
