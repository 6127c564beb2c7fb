# Suspending a few devices under overload

**Problem.** 34 servers that were offered 20,000 steps/s acked 15,137, 3% of them within 2 s, and refused 2.57 million requests (0244).

**Cause.** While a server has any reservation (0156), no ack carries a grant, and 80% of the steps are refused once. A step then takes 2.8 requests instead of one. That lowers the
capacity, so the overload continues. A retry-after of 1 to 2 s also removes no load from devices with a fixed schedule: they only become late.
The model of 0155 shows this once it charges a `begin` with the CPU time of 1.6 tokens, an estimate from the front end's cost.

**Design.** Under a standing queue, a random fraction of the acks carries no grant. At those devices' `begin`, a backlog of over 0.2 s gives a retry-after of 3.5 to 7.7 s.
The fraction follows the recent rate of such suspensions. Bursts and deep overloads still use reservations. No upload is repeated.

`python -m experiments.scheduling.scheduling_policies 'planned load' 'default|no susp'`: 8 modelled servers whose speeds differ by a third, one seed. Each cell has the figure without suspensions, then with them.

| Offered steps/s | Acked steps/s | Within 2 s | `begin` requests for each ack | p99 of the acked steps, s |
|---|---|---|---|---|
| 4,900 | 4,893; 4,926 | 97%; 97% | 0.00; 0.00 | 2.4; 2.4 |
| 5,100 | 4,938; 5,058 | 49%; 78% | 0.79; 0.05 | 4.7; 7.1 |
| 5,500 | 4,843; 5,137 | 17%; 52% | 1.63; 0.32 | 5.1; 9.3 |
| 7,500 | 4,736; 4,919 | 7%; 15% | 1.81; 1.23 | 8.1; 11.3 |

The cost is the last column: the refused steps wait longer.

One real server of 2 threads, offered 300 steps/s behind a lossy link (`measure_pool.py`). Both variants ran at once on a busy machine, which set their capacity:

| Pair | Acked steps/s | Within 2 s | Refusals |
|---|---|---|---|
| 1 | 266; 253 | 12%; 37% | 6,787; 3,245 |
| 2 | 140; 134 | 3%; 3% | 5,251; 5,287 |
| 3 | 156; 164 | 3%; 8% | 6,342; 3,277 |

**These runs show no gain in throughput.** Their front end did not compete with the compute threads for a fixed set of cores, so that gain is only modelled.

One of three further runs at 200 steps/s, near that server's capacity, acked only 88 steps/s, with 18 refusals. It kept no log, and the cause is unknown; the load
average reached 48. Six repetitions each acked 200 steps/s and logged no warning, but one of them left 276 steps unacked without a refusal.

## What failed

Three modelled servers with a capacity of 712 steps/s:

| Attempt | Result | Replacement |
|---|---|---|
| The predicted backlog alone decides a suspension | It also peaks after each round's acks. Closed-loop devices got 637 steps/s instead of 702. | The last round must have left steps in the queue: 683. |
| Five times the gain, and suspensions of 5 to 8 s | The devices returned together, and the load oscillated: 662 steps/s at 110%. | A lower gain and a wider range: 687, and 701 for closed-loop devices. |
| A limit on the rate of suspensions | With slow uploads, the p95 from upload to ack was 2.5 s instead of 1.6. | No limit |
| Routing ignores suspended devices | A new server beside 23 overloaded ones was busy for 5.6 of its first 10 s, against 7.9 before. | They count as load, and a refused step needs no margin to move: 6.3 to 6.8 s. |

**Left.** The routing's rule is otherwise unchanged. When one of 8 modelled servers loses a third of its speed at 93% load, 96% of the next minute's steps were on time
before this change. When one of 24 fails at 92% load, 79% were, without any refusal: little capacity remains to drain the backlog.
