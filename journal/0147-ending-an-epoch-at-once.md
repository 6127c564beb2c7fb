# Ending an epoch at once

**Problem.** A killed coordinator paused acks for 1.6 s on 24 servers, and 88% of that window's steps met the latency target.
A crashed process was detected like a silent machine: 0.8 s of timeout, then a 160 ms heartbeat, a 96 ms poll and a fixed delay.

| Change | Reason |
|---|---|
| A refused connection expires the peer's heartbeat | The kernel knows that the process is gone. A closed connection alone is no proof, since idle and replaced connections close too. |
| A heartbeat leaves as soon as the set of heard peers changes, and wakes the receiver's decision | Removes both polling delays. |
| No delay if no remaining member hears the removed ones | Waiting only serves to choose between the ends of a broken link. An epoch without a commit keeps the delay, or a recurring abort would raise epochs in a busy loop. |
| Wait while a remaining member is overdue | Machines that fail together expire up to one heartbeat apart. Without the fixed delay, they would cost several epochs. |

`python -m experiments.scheduling.regrouping_time`: virtual seconds from the fault to the next epoch's first commit, of which its round
takes about 0.12, in 5 runs with 24 members. Every run needed one epoch.

| Fault | Before | After |
|---|---|---|
| Coordinator killed | 1.0 to 1.15 | 0.15 to 0.2 |
| Another server killed | Not run | 0.2 |
| Silent machine | 1.0 to 1.1 | 0.8 to 0.95 |
| Silent zone of 8 | 1.0 to 1.05 | 0.8 to 1.05 |

With 7 real servers on one busy machine, measured as in `benchmarks/faults/failover.py`, three kills took 0.18 to 0.24 s against 0.96 to 1.15 s
for 0.1.0, and one pause 0.88 s against 0.94 s.

The gain for a kill comes from the first change, and that for a silent machine from the second and third.

| Not built | Why |
|---|---|
| A shorter peer timeout | Hosts deschedule virtual machines for hundreds of milliseconds, and each false eviction costs an aborted round. |
| Sending the new record to the members | Saves one read of etcd, of about 5 ms. |
| Keeping tiles with their owners across epochs | The placement would depend on history, and need storing. A new owner fetches two or three optimizer states from memory, in one round trip. |
| Committing before the new epoch's snapshot | Its acks would have fewer than three copies. The snapshot is written during the computation. |
