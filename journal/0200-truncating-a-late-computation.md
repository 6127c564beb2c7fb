# Truncating a late computation

**Problem.** A round waits for its slowest member. In a trace of 24 servers (0185), a member's speed varied by about 8% between rounds,
and one member fell from about 31 to 18 tokens/ms: it computed for 750, 710 and 640 ms while the median member took 400 to 500. A member's
budget followed the median of its last 7 rounds, so it adapted after four slow ones.

Two suspects were cleared by reading the code. No compute thread spins: they sleep on a condition variable. And tasks are not assigned
statically, so a descheduled thread holds up one stage of one microbatch.

## Method

`experiments/slow_members.py` runs 24 production members and schedulers in virtual time, with modelled threads, links and devices. It
measures 32 s, with one seed. Its first version was too fast, with a period of 0.40 s at 13,000 steps/s, and hardly showed the problem. We
lowered its links from 150 to 105 MB/s and its speeds by 6%, which gave 0.55 s; real servers took that at 12,500. **The model is fitted to
that one figure, and its effect of CPU steal is assumed.** Admission changed between the two tables below, so compare only within one.

## Design

| Option | Verdict |
|---|---|
| A deadline on the member's own clock | Not built. A late member also takes its steps late, so it would stay late. If all hosts are slow, it shortens every round for nothing. |
| Close the round without a late member's steps | Not built. Owners reduce tiles as gradients arrive, so they would first need to agree on the omission. That member's tiles and log would still be awaited. |
| Send the dropped steps to another member | Not built. Routing moves their devices within seconds. |
| Stop once most other members are done (chosen) | Each member announces its final step count before its first gradient. Owners need the counts for the learning rate, and they are also the signal. |

**Order of tasks.** All microbatches used to pass each stage together, so dropping one wasted most of its work. Now about two per thread
are in progress. A microbatch can be dropped until its backward pass starts.

**The same bits.** Deep verification knows only the committed steps, and int8 gradients depend on the split into microbatches. So a round of over
1,024 tokens is split at fixed offsets, and is cut only where a microbatch ends with a step. Medians of 15 alternating runs on 8 busy cores, in ms:

| Steps | Before | Fixed offsets | Also the new order |
|---|---|---|---|
| 40 | 78 | 81 | 75 |
| 100 | 185 | 182 | 181 |
| 200 | 318 | 322 | 327 |
| 350 | 783 | 780 | 783 |

**When.** Share of steps within 2 s, and p99. In "episodes", a random machine has half its speed for 2 s, every 5 s on average.

| Final tokens; earliest time, as a fraction of the target | Healthy, 13,000 steps/s | Episodes, 11,000 |
|---|---|---|
| No truncation | 100%, 1.62 s | 91.4%, 2.46 s |
| Half; 0.6 | 99.9%, 1.82 s | 99.4%, 1.88 s |
| Half; 0.7 | 100%, 1.68 s | 99.7%, 1.80 s |
| Half; 0.8 | 100%, 1.69 s | 99.4%, 1.91 s |
| Three quarters; 0.6 (chosen) | 100%, 1.70 s | 99.9%, 1.70 s |

Half was a wrong guess: members that were only a little slow were cut in most rounds, and built up queues. The final rule leaves the
member's own tokens out of the last quarter, so that it also works with three members.

## Result

| Model | Without | Truncation alone |
|---|---|---|
| Episodes, 11,000 steps/s | 90.3%, 4.14 s | 99.1%, 1.99 s |
| Healthy, 13,000 | 100%, 1.66 s | 100%, 1.65 s |
| Up to 20% steal on every host, 10,000 | 100%, 1.77 s | 99.95%, 1.74 s |
| One host with 39% steal, 11,000 | 70.7%, 3.69 s | 72.2%, 3.74 s |

The last row needs 0201. A healthy pool's period fell only from 0.55 to 0.53 s, so **its cores idle about as much as before.** One round's
exchange, log and commit, and the next plan, are a serial chain of about 450 ms in the trace, which no balancing shortens. An earliest
time of 0 gave the same period in the model.

`benchmarks/pool/slow_server.py` ran 4 real servers of 2 cores at 400 steps/s for 24 s, once each. Other work used the same cores, and one
undisturbed server was seen at a third of its speed, so the differences are only indications.

| One server | Neither mechanism | Truncation and demotion |
|---|---|---|
| Is undisturbed | 97.3% | 100% |
| Shares one core with a busy process | 10.5% | 98.0% |
| Stops for 20 ms of every 50 | 76.4% | 96.6% |
| Stops for 300 ms of every second | 1%, 202 steps/s | 2%, 216 steps/s |

In the last row every round still waits for the stopped server's log, and so small a pool never evicts it.
