# Reservations under overload

**Problem.** With twice the devices, c286bea refused 8 requests while the median from upload to ack rose to 2.2 s. Its
priorities and spaced retries cost 1.35 refusals per ack, and 2,500 devices at one server left some without a step.

**Design.** A leaky bucket predicts the queue from the grants, so slow uploads do not matter, and converges on the
measured queue in 2.8 s. A refusal's retry-after is the next free slot. The model is that of 0155.

| At 22,000 offered steps/s | Acked steps/s | Upload to ack, p99 | Refusals per ack |
|---|---|---|---|
| Chosen | 9,697 | 1.49 s | 0.80 |
| No convergence on the measured queue | 9,505 | 1.92 s | 0.79 |
| Slots for all of the capacity, not 80% | 9,533 | 2.32 s | 1.03 |

These runs predate the last change to routing; the chosen design now gives 9,511 and 1.60 s.
The unreserved fifth goes to new requests. It is the only control without the delay of a reservation. A device that
asks every server could win it each time, so the ledger limits any device to two steps per wait.

## What failed

| Attempt | Result | Replacement |
|---|---|---|
| Slots for 90%, and grants on acks until the first refusal | The queue stayed near 1 s for 10 s, and p99 reached 3.3 s: every device still held a grant when the first slots came due. | 80%, and no grant on an ack above 0.2 s of backlog: 2.6 s, for 4 s. |
| One limit of 1 s for bursts and standing queues | At 12,000 offered, p99 was near 2 s or more for 5 s. | The measured queue counts twice: about 3 s. |
| Slots are final | After a storm's devices left, a real server sent newcomers behind the unused slots, and acked nothing for 13 s. | Reservations are dropped after about 1 s of idleness. |
| Stale steps are refused by the round's plan | With a bound of 0 or 1, rounds of stale steps made the next steps stale, and nothing was acked. | They leave the queue before a round starts: 5 and 30 steps/s of 720. A tight bound also lengthens the shortest round: over 140. |

A grant on an ack takes no capacity until its upload arrives, because the device may pause for seconds first.
A sudden overload therefore still has a few seconds in which uploads wait for over 2 s.

The replies were to carry the normal ack time, for an early failover. A pool that regroups is slow on every server, so
all devices would upload twice. Heartbeats on the waiting request tell a silent server from a slow one instead.
