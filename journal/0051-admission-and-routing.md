# Admission, routing and round length

**Problem.** A round lasts as long as its busiest member, servers differ in speed by 1.5x, and a refusal
counts against the latency target. Below capacity nothing may be refused; above it, rounds must stay full
and every device must be served.

**Method.** `experiments/scheduling/scheduling_policies.py` runs the production schedulers in simulated time: 24 servers
of 260 to 390 steps/s, a fixed cost of 0.25 s a round, 0.2 s uploads, one seed. It models no HTTP cost; real
processes are in journal/0052. The table predates the last change under "Round length".

| Offered steps/s | Policy | Acked steps/s | p99 | Refusals per ack |
|---|---|---|---|---|
| 3,000 | all | 2,984 | 1.19 s | 0 |
| 3,000 | no routing | 3,007 | 1.39 s | 0 |
| 3,000 | no balanced take | 2,997 | 1.28 s | 0 |
| 5,000 | all | 5,068 | 1.88 s | 0 |
| 5,000 | no routing | 4,876 | 4.05 s | 0.13 |
| 5,000 | no balanced take | 4,970 | 1.88 s | 0 |
| 11,000 | all | 6,102 | 6.9 s (max 9) | 1.35 |
| 11,000 | no priority | 6,109 | 22.4 s (max 56) | 1.68 |

- **Routing** redirects only the demand above a server's share, and devices stay where they are sent. Below
  capacity, 3 to 5 steps in 10,000 change server.
- **The balanced take** defers a member's newest steps when its queue is above the pool's mean.
- **Priority** is the number of steps committed since the device's last. It is read from the ledger, so it is
  the same on every server and flooding cannot raise it.
- **Lingering** waits up to 0.14 s for devices that step without a pause. With 3 real servers of 2 cores and
  32 such devices, alternated (`experiments/server_variants.py`): 43, 36 and 33 steps/s with it; 23, 26 and 23
  without.

## What failed

| Attempt | Result | Replacement |
|---|---|---|
| Limit the queue plus outstanding grants | With 3 s uploads, goodput was 75%. Adapting the limit did not help. | A quota per round with a weak queue correction: over 90%. |
| One priority threshold per round | 4,735 steps/s against 5,355 with no priority. | A threshold that falls while quota is unused: 5,215. |
| Retry-after proportional to demand | 2.9 refusals per ack. | Retries spaced at 1.2 times the commit rate: 1.2. |
| Spaced retries alone | At 6 times capacity, some devices got no step in 90 s. Letting them exceed the quota left some with 1, against a mean of 4.4. | An early retry for a request with enough priority, and a lower limit on retry-after: 1.35. |
| Redirect as soon as demand exceeds the share | Near saturation, the burst after each commit moved 17% of steps. | The excess must last two rounds: 3%. |
| Count redirects in a peer's report until it changes | An idle peer's report never changes, so it looked full for ever. | Reports carry a time. |

## Round length

The first budget was the target minus the fixed cost, and at least half the target. When the fixed cost rose,
rounds shrank, and smaller batches lowered the measured speed further. Two changes:

- While most members refuse steps, the budget is 1.6 times larger: 5,346 to 6,096 steps/s at 11,000 offered.
- Compute time is at least 1.5 times the fixed cost. On 24 simulated servers of 200 to 300 steps/s:

| Fixed cost | Offered | Before | After |
|---|---|---|---|
| 0.35 s | 3,000 | p99 1.85 s | p99 1.92 s |
| 0.35 s | 3,500 | 3,343 steps/s, 3.19 s | 3,524 steps/s, 2.26 s |
| 0.5 s | 3,000 | 2,805 steps/s, 3.79 s | 2,916 steps/s, 2.51 s |
