# When a light round starts

**Problem.** Writes follow rounds, not steps. At 28 steps/s, three servers of c286bea wrote 7 to 14 GB in 40 s.

**Design.** A queue of under 32 steps waits until its oldest step would be acked after 1.05 s, if most recent devices took
over 0.7 s from an ack to their next upload. The server infers that, so it works for released devices. A majority rule
keeps one closed-loop device from restoring the writes. In the model of 0155, this alone lengthens the period at 28 steps/s
from 0.11 to 0.91 s, and p99 from 0.72 to 1.52 s. At 3,000 steps/s the period grows from 0.13 to 0.16 s.

`benchmarks/pool/light_load.py`, alternated with c286bea. The figures include the smaller round log of 0146.

| Workload | c286bea | Now |
|---|---|---|
| Paced, GB written, on a busy machine | 7.4; 10.5; 11.1 | 1.6; 1.6; 1.7 |
| Paced, p99 in seconds | 1.45; 0.74; 0.68 | 1.16; 1.16; 1.19 |
| 32 closed-loop devices, steps/s, on that machine | 31; 46; 51 | 39; 53; 41 (beside another benchmark) |
| The same, on 12 cores of an idle machine with other tenants | 35; 48; 36 | 71; 44; 49 |

An earlier paced run, with the machine's cores oversubscribed, wrote 2.0 GB, refused 25 requests and had 79% within 2 s.
It did not recur, and its cause was not isolated.

**Lingering** (0051) waited for the last round's closed-loop devices, and gained 50% when rounds were consecutive. With
overlapped rounds it loses: 68, 50 and 60 steps/s with it, and 71, 63 and 69 without (`experiments/scheduling/lingering.patch`).

**Cost.** A closed-loop fleet whose devices need over 0.7 s to compute a step looks paced, and waits up to 1 s a step.
