# Recovery after etcd's data is lost

**Problem.** Only etcd says which logged round committed. With etcd lost or rolled back, servers refuse to
start although their disks hold every acked step. An etcd backup does not help: it is out of date one round later.

A round starts only after its parent has committed, and commits only after all of its members have logged it.
So the last commit is the latest logged round or its parent. The logs cannot tell a crash just before the
compare-and-swap from one just after it. They need not: adopting a round that was never acked is the same as
a commit whose acks were lost.

Each rule ran on seeds 0 to 199 of `tests/recovery/test_simulated_recovery.py`: 2 to 7 servers, partitions and
full disks, then a power loss at a protocol point and the loss of the store, in half of them with a lost disk.

| Rule | Correct | Refused | Failed an assertion |
|---|---|---|---|
| Always the parent, which is known to have committed | 88 | 78 | 34 |
| Always the latest round | 180 | 20 | 0 |
| The latest if its data is complete; else the parent, given proof that the latest did not commit (chosen) | 200 | 0 | 0 |

The chosen rule passed seeds 0 to 999. The proof is a member without the round's file, two different manifests,
or a blob that is intact on none of its holders although all of them reported. Any later step in a history
file overrides it, and the recovery refuses.

**Wrong guess: a majority of reports is enough.** Membership needs no majority once the others' heartbeats
have expired, so any two servers can have continued alone. Hence at most one member may lack a report. For the
same reason the logs cannot prove that their members were not all replaced later; the operator must supply
every server.

**Epochs.** An epoch without a round leaves no log entry, and a missing server may hold an aborted attempt
from a later epoch. The new record skips 1,000 epochs, so that (epoch, version) still names one attempt.

**The job.** A data directory does not name its job, and a successor job has the same tensor shapes. The report
recomputes one device's chain hash from the history, since its seeds depend on the job id.

Reports are files, not an exchange between starting servers: automatic recovery would also run when a server
is merely pointed at the wrong etcd, and would fork the pool.
