# Runs on 8 and 24 servers

**Problem.** Show 11,000 steps/s on 24 servers, 8,000 from device processes on lossy links, and 3,000 on 8 servers, all with 99%
within 2 s, and calm through shift changes and failures. Virtual machines of 8 Zen 5 cores on shared hosts; default settings.

[0234](0234-final-runs.md) has later runs, which meet the three capacity targets.

## Capacity

| Commit | Servers | Load | Steps/s: share within 2 s |
|---|---|---|---|
| c286bea | 8 | Precomputed | 1,800: 100%. 2,200: 100%. 2,600: 61% |
| 2e11640 | 8 | Precomputed | 3,600: 99.9%. 4,200: 39%, then 4,800: 99.7% |
| c286bea, three pools | 8 | Precomputed, cold, busy hosts | 2,400: 55%, 1%, 100%. 2,800: 24%, 0%, 75% |
| d5782be, on the last two of those | 8 | The same | 4,200: 99.99%, 100%. 4,800: 99.1%, 99.96% |
| About d1f4fee | 24 | Precomputed, 18 s | 9,000: 99.4%. 11,000: 13% |
| 80fef3a | 24 | Precomputed, 20 s | 11,000: 99.5% |
| ca3d057 | 24 | Precomputed, 24 s | 11,000: 100%. 12,500: 99.9% |
| f261cdc | 24 | Processes on 30 machines, lossy, 110 s | 8,000: 96.5%. 24 machines had over 99%; the worst were out of CPU. |
| ef86229 | 23 | Processes on 40 machines, lossy, 180 s | 8,000: 32%. One server lost 3.1 cores to its host from second 64. |
| ef86229 | 24 | Precomputed, 180 s, busy hosts | 11,000: 92%; 98% without one starved load machine |
| ef86229 | 24 | The same, later, with over 130,000 sessions | 11,000: 63%, though 99% for 45 s of it |
| ef86229 | 8 | Precomputed, lossy, 45 s | 3,000: 99.99% |
| ef86229 | 24 | Precomputed, 180 s, a new pool, none of our other load | 10,074: 98.9%. One load machine of 12 was lost, so it did not offer 11,000. Nearly all late steps fell in three episodes of 2 to 5 s. |
| ef86229 | 23 | Processes on 35 machines, lossy, 180 s, none of our other load | 7,775: 87%; 18%, 26% and 50% on the worst three machines. `verify` was stopped after 25 s, unfinished. |

The third alternation of the new code lost two of its three load shards to a start-up race in our script. One more run with device
processes started 100 s before its pool, and measures nothing. The runs of ca3d057 and earlier had one server of twice the others' speed.

## What the traces showed

We recorded when each member sent and received each message of a round.

| Symptom | Cause | Fix |
|---|---|---|
| Event loops stalled for 0.3 to 0.6 s, and servers grew to 8 GB | A reference cycle kept every round's uploads until a full collection | 0a57940. With the kernel changes beside it, 11,000 went from 13% to 99.5%. |
| In one round of four, some member was busy for 700 ms instead of 330 | Probably the activation arenas, which doubled and faulted their pages again | One arena (0140). One round in 21 afterwards. |
| The load generator took 20 ms of CPU a step | 600 threads polled for the GIL every 5 ms | A switch interval of 1 s: 2 ms |
| With a zone silent, p99 was 3.1 s on one shard | Devices failed over to other silent servers, at 0.4 s each | Probing four at once. Its gain was not isolated. |
| A fleet of changing device processes hung its machines | Each process kept its departed devices' fronts | They are freed. The run was repeated only with precomputed activations. |

At 12,500 steps/s a period was 550 ms, of which the median member computed for 390. The slowest member sent its first block's
gradients 80 to 150 ms after the median one, and their updates arrived 50 to 150 ms later. Weight gradients hide about 80 ms of that.

## Mistakes and open problems

- **Our own load disturbed most long runs,** although the last two missed without it. Full training ran on 30 more machines meanwhile, and the fault schedules on 32. The
  median latency at 3,000 steps/s rose from 0.84 to 1.33 s. Run nothing else during a measurement.
- **A starved server still sets the pace.** Its share of steps shrinks, but it keeps its tiles, and every member waits for its
  messages. Untried: moving its tiles, closing a round without its steps, and evicting a member that is persistently last.
- **Large session tables are a suspect** in the 63% run: the state digest hashes the whole table in every round, and applying took 32 ms
  against 21. An incremental digest is untried.
- **Middling load is wasteful.** At 1,400 steps/s, 8 servers ran about 4 rounds a second, with 116 MB/s of traffic and 43 MB/s of
  writes on one of them. Pacing ends at a queue of 32 steps.
- **Full training is too slow on this network** for 60M tokens: 5.5 s a batch of 98,304 tokens, mostly in the all-reduce. We compared at 34M.

The events in `docs/performance.md` ran at 80fef3a on quiet hosts, and at ef86229 on busy ones. All 100,000 fault schedules passed at ef86229.
