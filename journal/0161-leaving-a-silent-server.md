# Leaving a silent server

**Problem.** A device waited at least 5 s for a silent server, and 4 s more for each silent one that it tried next.
The target is 3 s from a step's due time to its ack, when a third of the servers go silent.

| Option | Why not, or why |
|---|---|
| A timeout a little above the normal ack time, which each grant announces | When servers fail, the others pause to regroup, so every waiting device would upload again just as capacity falls. Rejected after its field was added. |
| Ask a second server with `begin`, and upload there only if the member list changed | No second uploads, but a handshake from every waiting device in each pause. Not built. |
| TCP keepalive and `TCP_USER_TIMEOUT` | Free for servers, but needs 2 s, and misses a stopped process and anything behind a proxy. Not built. |
| `102 Processing` every 0.4 s while a request waits (chosen) | Silence then means a dead server however slow the pool is. It costs about two small writes a step. |

The silence limit is 1 s, which allows one retransmission. A connection gets 0.25 s for TCP and as much for TLS, since
another attempt is quicker than the 1 s retransmission of a SYN. Both grow by a quarter with each timeout and shrink by
a tenth with each success, so slow links and busy servers settle at a limit that works. A device without a grant does not
limit the handshake: at a shift change, abandoning it would waste the server's work.

**Results** (`benchmarks/device/failover.py`: 6 servers, 300 devices, 2% loss of received packets, no added delay, on an
oversubscribed machine). Seconds at the 99th percentile and maximum, for the steps of 10 s; 1.1 to 1.6 before the fault.

| Fault | Devices of the failed servers | Other devices | Their uploads per step |
|---|---|---|---|
| 2 servers killed; first limits: 0.4 s, growth by half | 1.88, 2.02 | 1.21, 1.44 | 1.0 |
| 2 servers killed | 1.23, 1.76 | 1.23, 1.29 | 1.0 |
| 2 servers stopped, with their front ends; two runs | 2.29, 2.41; 2.09, 2.20 | 1.48, 1.68; 1.12, 1.25 | 1.0 |
| 2 servers stopped, front ends running; first limits | 3.42, 3.96 | 1.68, 1.80 | 1.0 |
| The same, final limits; three runs | 3.22 to 3.39, 3.49 to 4.04 | 1.17 to 1.66, 1.33 to 1.83 | 1.0 |
| The same, once front ends refuse for a silent server | 2.55, 2.88 | 1.85, 2.10 | 1.0 |
| etcd stopped for 2 s | | 2.72, 2.78 | 1.0 |

**Wrong guess.** We blamed the runs above 3 s on the connection limit, and shortened it. The event logs showed another
cause: the front end of a stopped server still completes handshakes, so a device that landed on one waited for a
second whole silence limit. A front end now answers `unavailable` after two intervals without a message from its server.
