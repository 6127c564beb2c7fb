# Late load machines

**Problem.** In 0470 and 1300, single load machines had far more late steps than the others, and the reports could not say why. Each shard now reports how late idle devices
started their steps, and its workers' and its machine's CPU time.

**Causes found on one machine.**

| Cause | Measurement | Change |
|---|---|---|
| The load generator synced a device's event log at each ack, which blocks all greenlets of the process. A round's acks arrive together. | An fsync took 1.8 ms on average and 8.5 ms at p99, on a disk that other programs used. That is a third of the time of a process with 190 acks a second. | No sync |
| Every device read its empty history before the start. A server answers 16 such requests at a time, and refuses others for 1 s. | 12,000 devices on 3 servers were still being refused after 86 s, on an overloaded machine. | A new device only connects |
| Full garbage collections | 80 to 90 ms each, in a process with 750 devices and a shard's plan | `gc.freeze` after connecting |

Two shards of 500 devices, 480 steps/s, the tests' tiny model, alternating, at a load average of about 90 on 32 cores:

| Load generator | Within 2 s | Steps started over 0.1 s late | CPU time of a step |
|---|---|---|---|
| Before | 31%; 57% | 88 to 93%; 81 to 83% | 2.2 ms; 2.1 ms |
| After | 100%; 100% | 0.6%; at most 0.2% | 1.6 ms; 1.7 ms |

All workers were ready too late in the runs before the change, and one in those after it, so these figures combine the three causes. That they explain the earlier clusters is likely, but not shown.

**Not changed.** Each worker computes its own payloads (3.7 s of CPU time), in parallel with the others. A worker uses about 0.2 cores at 120 steps/s, so one for each core is not a limit.
Shard 0 also reads a checkpoint every two minutes, as evidence for P4. Each device fetches the server list once after its first ack, so the first stage needs a warm-up.
