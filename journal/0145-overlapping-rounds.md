# Overlapping rounds

**Problem.** At 2,200 steps/s on 8 servers a round computed for 401 ms, and then spent 172 ms on the last tiles'
exchange, the log, the commit and the update, with idle cores. Applying gradients a round late costs 2.2 points (0101).

| Option | What is speculative | Verdict |
|---|---|---|
| Run all of round n + 1 up to its log write, on an overlay of the ledger | Proposals, plan, gradients, optimizer state and digests | Not built. A member may have applied n while another still has it open, and a device of n may then be in n + 1. Both need the same verdict, so the overlay needs n's scores after all, or must defer such steps. |
| Only take the steps and compute them (chosen) | One `Computation` on each member | The plan and every recovery rule are unchanged. The simulation asserts that no write, ack, read or message of n + 1, apart from its steps' identities, precedes the commit of n. |
| Keep an aborted round's computation for the next epoch | | Not built. It saves one computation per failure, but the steps that queued meanwhile would wait for another round. |

The plan of n + 1 is first needed when its gradients leave, a whole forward and backward pass after it starts. The
remainder of round n fits into that time at full load. If it does not, the gradients wait, and cores idle for the
difference only. With the overlay they could wait a little less, which matters only at loads that leave cores idle anyway.

**When the steps are taken.** Every millisecond earlier adds to the latency of the steps that just miss the round. So a
member takes them once its threads are about to drain and the first update of n has arrived; nothing can be computed before.

**Wrong predictions.** A member predicts its verdicts from the committed ledger, and leaves out devices of the open round,
whose uploads are retries. After a round with commands or deferred steps it does not predict at all. The first version
learned of a duplicate on another member only from the plan, so one retried upload among thousands could lengthen a round by
the whole overlap. Now members announce their steps when they take them. A later member leaves an announced device out, and
simultaneous ones start again within a round trip. In a simulated pool of 6 with a fifth of the uploads duplicated, a restart
lost 5 ms instead of 65.

**Lag detection.** A computation that waits for another member's tile is not work. Counted as such, it would hide a lagging
owner and a lost update, so it counts only from the plan on.

**Optimizer state goes last.** On 8 servers the exchange was bound by links of about 100 MB/s, and the states are 4 MB of each
member's 28. They now leave once a member has all updates, and arrive during the log write. The gain was not measured by itself.

**A leak.** The first version had a reference cycle between a round and its computation, so each round's uploads and tiles stayed
until a full garbage collection. Servers' heaps had grown to 2 GB in that version. A test now runs rounds without the collector.

**Acks precede the weights.** An ack needs only the ledger. A reader of the weights waits for the replica's lock.

## What remains

In a trace of 24 servers at 11,000 steps/s, the period was about 0.5 s, of which the median member computed 0.32 s. The first block's
updates arrived 30 to 130 ms after they were sent, probably behind their owners' remaining gradients on the same links. In about one
round of five, the median member released nearly all its gradients at once, so the plan did come late. Not tried: a priority for
updates in the transport, and the overlay, which would remove that wait.

## CPU time on the event loop

`python -m benchmarks.pool.round_overhead`: 24 members, 57 tiles, 7,000 steps a round and 60,000 to 88,000 sessions, on a busy
AMD EPYC machine, without the transport. A round took 18 to 22 ms of each member's loop, and 44 ms when the session table
doubled. That is 3% of a 0.65 s period. We had suspected the digests and checksums, which are below 1 ms each. The largest
parts were the session look-ups, of which three became one, and the acks.
