# A storm of reconnections

**Problem.** When 8,000 devices connect to 6 servers at once, the others' acks must stay on time. A replaced device also reads its history, and each such read asked etcd for the pool's record
while it held one of 16 slots. The 17th was refused, and its device paid for another handshake elsewhere.

**Change.** The reads share one check of the ledger every 50 ms, before they take a slot, and wait up to 1 s for one.

`benchmarks/operations/reconnections.py --load-generator`, with the tiny job. Servers, etcd and all clients shared 4 cores of a machine with a load average near 100. Each row is one run of 30 s.

| Servers; reconnections | Connected devices within 2 s | Refused history reads | Last answer | New epochs |
|---|---|---|---|---|
| 6; 8,000, before | 75% | 3,178 | 26 s | 0 |
| 6; 8,000 | 83% | 843 | 28 s | 0 |
| 2; 2,667, which is the same for each server | **99.2%** | 519 | 9 s | 0 |

A reconnection took 2.3 ms in the front end and 2.2 ms in the client. With 8,000, that alone fills the 4 cores for 9 s, and the front ends take them from the compute threads, so the first two rows measure the machine.
The remaining refusals are probably those of the front end, which relays 500 requests a second and lets 256 wait.

If every new device also calls `begin` and never uploads, the unused grants count as a backlog, and connected devices are refused too: 56% were on time with 6 servers.

**The server list.** Every device also requested the job after its first ack, because it did not know the hash of its saved list. It now computes that hash, and asks only if a grant's differs. That was not timed.
