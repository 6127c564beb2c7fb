# Recovering from a stall

**Problem.** At 11,000 steps/s the pool has about a tenth of spare capacity, so a stall of 1 s leaves a backlog for many seconds.
The target allows 1.8 s of late steps in 3 minutes.

**Method.** The `measured` scenarios of `experiments/scheduling/scheduling_policies.py`. Devices keep the fleet's fixed schedule, so a late ack
delays or skips the next step. Speeds and durations follow the traces of 0185. The model's median at 3,000 steps/s is 0.80 s, against
0.84 s measured, and with a silent zone it keeps 89% within 2 s, against 90%. It is optimistic at the peak: 0.90 s at 10,000, against 1.19 s.
It has no truncated rounds (0200). Figures are means of three seeds, over the 20 s after the event; seeds differ by up to 20 points.

## Queue order

A step that would be acked more than 1.8 s after its upload goes behind the others, until it has waited 2.8 s.

| Event at 11,000 steps/s | First in, first out: within 2 s, p99 | Chosen |
|---|---|---|
| None, at 12,000 | 99.9%, 1.8 s | 99.8%, 1.8 s |
| A pause of 1 s | 89.0%, 2.4 s | 92.7%, 4.1 s |
| A pause of 2 s | 49.2%, 3.7 s | 69.9%, 4.5 s |
| One server at 55% of its speed for 3 s | 91.2%, 2.3 s | 93.0%, 3.3 s |
| One server at half its speed | 75.3%, 2.7 s | 85.1%, 4.2 s |

It removes 20 to 40% of the misses, and the late steps are later. The first seed alone had suggested half. Limits of 1.6 s or of
2 s of waiting were worse. Waiting up to 10 s gained up to 4 points, but passes the device's timeout. On a real server at the start of an
overload, p99 from upload to ack rose to 4.0 s for nothing, so the order stays first in, first out during an overload, and after a failure.

## Capacity estimate

Four slow rounds lowered every server's estimate by a third. All 24 then refused steps, and ran rounds of 5,000 where 7,700 fit.

| Rounds sampled for the speed, and for the capacity | One server at half speed: within 2 s, refusals per ack | Steady at 12,000 |
|---|---|---|
| 7, 7 (before) | 76.4%, 0.14 | 99.6% |
| 5, 5 | 79.1%, 0.12 | 99.7% |
| 5, 15 (chosen) | 85.1%, 0 | 99.8% |
| 3, 15 | 88.2%, 0 | 98.6% |

## Constants

| Change | Result | Decision |
|---|---|---|
| No margin in standard deviations, and one time constant for demand, redirects and their confirmation | Within the noise | Removed |
| The measured queue no longer counts twice against a burst | Within the noise | Removed |
| No short rounds after an abort | Silent zone: p99 2.96 against 2.69 s | Kept |
| No fixed cost of a round | A burst after light load: 99.4% against 100% | Kept |
| One size for the first round and the assumed capacity | A cold pool: 99.5% against 100% | Kept |
| The mean step size of the last round only | Two to four times the redirects | Kept |

## The missed events

- **Twice capacity, 76%.** Six runs on a server of 4 cores gave 84, 86, 93, 101, 102 and 106%, while capacity varied from 225 to 386 steps/s.
  In two traced runs the rounds were full, and the threads were busy 93 and 94% of the time, against 91% while capacity was measured. So the spread
  appears to be the machine's, and nothing was changed.
- **A second shift in phase, 94%.** The misses differed by load machine, and the worst had 1,070 timeouts against 94 on the best.
  That points to the load generator's bursts (0205). The model keeps 100%.
- **Busy hosts.** Their median was 1.33 s before any event, which leaves a new connection on a lossy link no slack. We found
  no refusal or redirect behind those misses. The silent zone's 3.8 s matches two such latencies and the regrouping.
- `TCP_USER_TIMEOUT` on devices could find a silent machine about 0.4 s sooner. It was not built: we estimate that 1% of uploads would
  trigger it at 2% loss.
