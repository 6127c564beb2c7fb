# Limits of members and devices, at 4c1d67b

**Problem.** What stops a pool from growing? An independent, model-labelled test ran many small servers on 9 cores of one machine.
Each figure is one run. The scripts are in `experiments/scaling_limits/`.

## Members

The tests' tiny job, with default timeouts. The last two rows are distorted by the shared cores.

| Servers | A server's idle CPU; packets/s | etcd's CPU; kB/s | A round's phases at 20 steps/s | Ack gap after the coordinator's kill |
|---|---|---|---|---|
| 8 | 4.5%; 114 | 22%; 175 | 38 ms | 0.17 s |
| 24 | 9.6%; 345 | 59%; 1,007 | 66 ms | 0.26 s |
| 32 | 11%; 456 | 71%; 1,664 | 205 ms | 0.41 s |
| 48 | 14%; 683 | 86%; 3,445 | 436 ms | 1.2 s |

A pool of 64 did not form in two attempts, and stayed at 44 to 47 members. With a peer timeout of 4 s, and the last servers added four at a time, it worked.
On all 32 cores, 96 servers of Pythia-14m were started at once. After 154 s the pool was in epoch 41, and its first server reported none serving.

- `Supervisor._send_heartbeat` sends every member's id to every peer 6.25 times a second. That is O(N²) messages and O(N³) bytes.
- `PoolView` polls the whole registry and record twice a second. With 64 idle servers, etcd sends 5.9 MB/s and uses a full core.
- An epoch admits one or two servers, and writes a snapshot. Growing from 31 to 48 took 11 epochs and 42 s.
- Starved servers wrote the whole version from memory 17 times in one attempt, without any fault.
- The reference model has 57 tiles, so a 58th server owns none. Scores go from every member to every member. (Both from the code.)

## Devices

A device with an acked step adds 80 bytes to every member's snapshot. With 600,000, a server has 569 MB, and joins in 7 s.

**A server that has seen over 100,000 devices is evicted.** `DeviceAdmissions.get_state` deletes the first key of a plain dict, which rescans
the deleted entries. A call then takes 32 to 210 µs instead of 1, and the event loop stalls past the peer timeout. With 600,000 devices at 3,000
steps/s and no fault, the coordinator was evicted four times.

## Disturbances

Six servers of one core with Pythia-14m, whose capacity is about 750 steps/s.

| Event | Effect |
|---|---|
| A rolling restart | Every ack within 2 s |
| The coordinator gets a third of its CPU | 75 to 87% within 2 s for 10 s, until it is demoted |
| etcd's leader is killed; paused | No ack for 2.4 s; 3.2 s. The commit waits for the client's timeout of 2 s, and the round is aborted. |
| 2.4 and 3.2 times the capacity for 60 s | It recovers in 10 and 20 s. Only 30 to 79% of the accepted steps are acked within 2 s, and up to 130 requests time out. |
| 3,000 devices reconnect at once | No ack for 2.6 s |
| 80 ms between two zones | The median rises from 0.69 to 1.66 s, and 85% are within 2 s. The manual names no limit. |

No ack was lost or repeated among 895,000.
