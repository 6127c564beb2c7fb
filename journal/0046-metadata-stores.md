# Metadata stores

**Problem.** A round commits with one compare-and-swap, so its latency is in every ack, and a swap
reported as failed after it took effect would make members discard a committed round. Heartbeats add
48 writes a second for 24 servers, and etcd refuses writes once its uncompacted history reaches 2 GiB.

All figures: `python -m experiments.metadata.time_stores`, etcd 3.4.23 with default timeouts, on
loopback of one oversubscribed 32-core machine (load average about 50).

| Swap of 4 KB beside 24 servers' heartbeats | Median | Maximum of 200 |
|---|---|---|
| SQLite, WAL, `synchronous = FULL` | 3.7 ms | 33 ms |
| 3 etcd members, JSON gateway, mutual TLS | 7.9 ms | 62 ms |

That is under 2% of a 0.5 s round, so a gRPC client was not built.

## Failover

| Option | Verdict |
|---|---|
| Retry every request on the next endpoint | Wrong: the second copy of an applied swap returns False. |
| Retry a swap, then read to learn the outcome | The first copy may still be in flight, or overwritten. Only the caller can fence it, by raising the epoch. |
| Send a write once; repeat it only if no connection was made. Send a read to a further endpoint after 0.25 s of silence. | Chosen. Reads run twice a second, so they usually move the preferred endpoint before a write needs it. |

Seconds from a fault of the preferred endpoint to the next successful read and swap, three runs each:

| Fault | Follower | Leader |
|---|---|---|
| Killed | 0.02, 0.02, 0.02 | 1.15, 1.49, 3.12 |
| Paused | 0.27, 0.28, 0.29 | 2.26, 2.26, 2.94 |

The leader column includes etcd's election. If a machine hosts both a server and etcd's leader, the
default `--election-timeout` of 1 s leaves no margin for resuming acks within 3 s.

## Compaction

After 3,000, 6,000 and 9,000 writes of 4 KB, etcd held 12, 25 and 37 MB without compaction, and
under 2 MB throughout when compacted every 0.5 s. By default each server compacts every 5 minutes, to the
revision that it saw 5 minutes earlier. Compaction covers all of etcd, so compacting to the current
revision would break the watches of other applications that share it.

## Limits

- SQLite has one write lock. A server that is paused inside a write blocks the other servers' commits
  until it resumes or dies. No result is wrong, and a pool on etcd has no such stall.
- The client authenticates with a certificate. etcd's users and roles (`auth enable`) are not supported.
