# The window after a rollback

**Problem.** A pool whose disks and etcd were all rolled back acks steps until the first later ticket arrives ([0320](0320-noticing-a-rollback.md)).

**The pool cannot close this window by itself.** Take a state S of all disks and etcd, and two histories:

1. Every machine loses power at S, and starts again an hour later.
2. S is copied. Device A has one more step acked and goes offline. S is put back, and starts an hour later.

Device B, which was idle meanwhile, then sends a step. In both histories the servers read the same bytes and the same clock, and receive the same
request. So they act alike. In the first, they must ack without an operator. Therefore they also ack in the second, where only A knows better.

This is an argument; no option below was built.

| Option | Why not |
|---|---|
| Require `confirm-access` after every start of the whole pool | Every power loss would need an operator. A snapshot that includes memory resumes without any start. |
| Collect tickets for some seconds after such a start, before any ack | It narrows the window only if a later device is online, when the window is already shortest. It delays every recovery by the devices' longest backoff, 5 s. |
| Wait for every recently active device | One handheld that is switched off would stop the pool. A need not have been active before S. |
| Wait for all servers but one, as after a recovery ([0504](bugs/0504-outdated-reports.md)) | In the second history, every disk agrees with etcd. |
| Compare the clock with the last commit | An outage has the same gap, and no promise may depend on a clock. |
| Inode numbers, or a hypervisor's generation id | Each notices only one way of rolling back, and also reports a harmless move of the data. |
| A counter outside the snapshots | It closes the window, and exists already: it is etcd, or any one server's disk, if that is not rolled back. |

**Decision.** The code stays. The manual now tells operators not to roll etcd back together with the servers.
