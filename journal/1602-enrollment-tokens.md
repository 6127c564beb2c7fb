# Enrollment tokens

**Problem.** Each device needed its own secret file, and a device-management system pushes one configuration to a whole site. A shared token must count its devices exactly
once, and must not let one holder take another device's id, which would give it that device's history and note keys.

**Decision.** The ledger has the tokens and one row for each id: its generation, its site and the hash of its owner's secret. A claim is a command of a round, so the limit and
the owner are decided in the same order on every member. Credentials stay signed and stateless; a request only compares its generation with the row's.

| Question | Chosen | Rejected |
|---|---|---|
| How does a retry differ from a takeover? | The device stores a random secret before its first request. | The serial number alone: it is printed on the case, and every device of the site has the token. A short window for retries: a device can be off for days after a lost response. |
| Where is the state? | In the ledger, which backups, restores and the simulation already cover. | etcd: one write for each device beside the commits, and a second thing to back up. The token itself: it cannot count. |
| How does the pool know the ids of credential files? | The commands reserve them. | A prefix for tokens' ids needs no reservation, but operators would have to type it, and a device with a file could never change over with its front. |
| What is a renewal? | A claim by a credential, with a new secret. | An expiry: a handheld that lay in a drawer would need an operator. Renewal without a secret: a stolen old credential could always fetch the new one. |
| What if a restore erases a generation? | A higher one is valid, and a new one is at least the Unix time. | Requiring equality locks out every device that renewed after the backup. With a plain counter, a reset could miss that credential. |
| How does a device move? | The row's site overrides the credential's. | A new credential: the device must cooperate, which one that evades a pause or runs 0.3.1 does not. |

A server sends all waiting claims as one command every 0.2 s.

**Measured.** `benchmarks.operations.enrollment --load-generator --rate 50 --devices 150`: 60,000 enrollments, each with its own TLS connection, on the tests' tiny job. Three servers, etcd, the
clients and the fleet shared 4 cores with other programs, at a load average of 70 to 120 on 32 cores.

| Run | Duration | Steps within 2 s | CPU time |
|---|---|---|---|
| 1,500 open requests | 172 s; exactly 60,000 counted, and no refusal | 60% | Servers: 207 s, with 5,600 steps |
| 1,050 open requests, on busier cores | About 275 s, by the log's last round; a timeout ended the run before its report | Unknown | Clients: 122 s |

Both runs were limited by the CPU, so the target of 2 minutes with steps on time is not shown. At 3.5 ms of server time or less, it would take each of 24 servers 7% of one core. One server
starts at most 500 enrollments a second, so a fleet needs several URLs or a load balancer.

**Cost.** 56 bytes for each id in snapshots and access rules, and two dictionary lookups for each step request. A ledger without enrollments has the digest that it had.

**Tests.** `tests/replication/state/test_enrollments.py`, `tests/simulation/rounds/test_enrollment.py` and `tests/server/api/test_enrollment.py`.
