# Turns of several steps under overload

**Problem.** At three times the capacity, only 30 to 79% of the accepted steps were acked within 2 s (1302). A device with a reservation was admitted up to a backlog of 1 s, and streaming
rounds leave room for about 0.3 s. Each step also took 2.8 requests (0382), whose CPU time lowered the capacity. Suspensions and reservations were two mechanisms for one purpose.

**Design.** Every refused device gets a reservation, but the slots take only 40% of the capacity, and up to 80% from about six times the capacity. A device that returns takes a *turn* of
several steps on the grants of its acks. The acks that withhold their grant are 1.25 times the slots of the next 4 s. Those devices call `begin`, where the backlog admits the surplus, so a tenth
of the load is controlled without delay. A device that was being served waits for at least 3 to 8 s, because a shorter wait removes no load.

- **The backlog's limit depends on the recent load.** Below the capacity, a backlog comes from a burst or a stall and drains by itself, so 1 s is admitted. Otherwise the limit is 0.35 s. While devices wait, one without a reservation is admitted below 0.2 s, or 0.14 s in a deep overload.
- **A second bucket counts the uploads.** Its error at each round corrects the backlog without the uploads' delay.
- **The capacity** is the speed times the median part of a saturated round in which the server computed. It no longer depends on a round's size.

## Results

The model of 1680 with 8 servers, for the 60 s from the onset; before, then after. An upload is on time if its ack follows within 1.7 s, which leaves 0.3 s for the link.
The capacity ignores pauses and a round's fixed cost, which take about 1.5%.

| Load over the capacity | Acked, of the capacity | Uploads on time | `begin` requests for each ack |
|---|---|---|---|
| From 0.67 to 1.1 | 97.0 to 98.6%; 97.1 to 98.5% | 81.9 to 82.5%; 98.9 to 99.4% | 0.25; 0.34 |
| From 0.67 to 3 | 91.9 to 93.3%; 94.6 to 95.3% | 76.2 to 79.5%; **99.2 to 99.4%** | 1.9; 1.2 |
| From 0 to 3 | 87.8 to 90.4%; 92.8 to 94.7% | 84.9 to 85.5%; 96.5 to 97.2% | 2.0; 1.2 |

No upload was refused at three times the capacity. **The last row misses 99%.** For its first 0.4 s, that overload looks like a burst, and part of what is then admitted is late.
A burst limit of 0.8 s did not remove that, and would refuse devices that step in phase.

**Real servers missed the target, and the runs are weak evidence.** Four servers of one core with Pythia-14m started cold, without a warm-up, on a machine whose load average was 60 to 120.
A server's speed varied threefold between rounds. `benchmarks.pool.slow_server` offered 3.6 to 5.8 times what they acked, in three runs of successive versions of this change.
Of the acked uploads, 92.6 to 95.6% took at most 2 s. No request timed out, up to 212 uploads were refused, and every site got at least 0.58 of the mean acks for a device.
A run before streaming rounds had 84.5%. No run of the earlier code finished, so there is no real comparison.

## What failed

| Attempt | Result |
|---|---|
| The slots' part grows with the square root of their number | The first slots were sparse and the later ones dense. The pool ran at about half of its capacity for 5 s. |
| Turns of random length | At twice the capacity, a device got 3 steps against a mean of 10.7. |
| A returning device that meets a long backlog gets a new slot | At six times the capacity, 14% of the devices got no step in 90 s, together with the previous row. |
| The backlog jumps to the standing queue whenever that is longer | The bias cost 2% of the rate, and 14% with uploads of 3 s. |
| The whole error corrects the backlog | With uploads of 3 s, 88 to 90% of the capacity. Half of it gives over 90%. |
| Limits of 0.14 and 0.3 s, and grants withheld from the lower one | At 92% load, 97.7% on time instead of 99.4%. A refusal costs two or three late steps, and a passing backlog fewer. |
| Slots for 30% of the capacity | Devices waited for over 20 s after an overload of 2.5 times had ended. |

**Cost.** A refused device waits about twice as long as before, also just after the overload has ended, and then takes two or three steps.

That cost made `test_refusals_end_with_the_overload` wait 20 s instead of 10 before it requires every step on time. In its old window, 97.4 to 99.8% are. Slots for 65% of the capacity restore it on three seeds, but take
1.7 `begin` requests an ack instead of 1.2, and fail two other tests: 86% of the capacity with uploads of 3 s, and 16% refusals in a slight overload. Six settings of a share that rises from 40 to 65 or 70% each failed one to three of these four tests.

## Slow rounds

A step in a round cannot be refused, so with rounds of over 3 s some acks followed the grant's timeout of 4.9 s (bugs/1201). The server knows that its rounds are slow, so the grant now
announces three times the recent time to an ack, if that is longer. `test_overload_of_slow_rounds_is_acked_in_time_or_refused` checks each ack against its own grant.
A grant from before a sudden slowdown still has the old timeout. A client that asks for heartbeats waits on regardless.
