# Not depending on two upstream bugs

**Problem.** Debian 12 has etcd 3.4.23, which can answer a linearizable range with an old value after a pause
(etcd issue 20418), and SQLite 3.40.1, which can lose a commit that coincides with a checkpoint in WAL mode.
Neither was reproduced here. With a proxy that answers ranges from an old revision, a read missed a commit,
which breaks P4. Requiring fixed versions would exclude the distribution's packages.

Figures are medians of three alternating runs on a busy 32-core AMD EPYC machine, with 3 etcd members on loopback.

## etcd

etcd sends a transaction through the Raft log if either branch has an operation other than a range
(`isTxnReadonly` in its source). `get` puts a deletion in the branch that never runs, so it creates no revision.

| | Ranges | Transactions, shared by concurrent calls |
|---|---|---|
| One `get`, ms | 1.65, 1.68, 2.07 | 3.52, 3.37, 3.28 |
| 500 concurrent calls, ms | 151, 140, 166 | 17, 16, 16 |
| Raft entries of 3 idle pollers in 3.8 s | 24, 24, 24 | 24, 24, 24 |

The first row is the cost of the log alone, and the second the gain of sharing. A call shares only a request that
is sent after it began. Polling the record with `get` would add an entry for each heartbeat, so it stays on
ranges: an old record is harmless there, since every change is a compare-and-swap, and a record that seems to have
gone back is read again with `get` before the server exits. The commit was always a transaction.

## SQLite

| One `put`, ms | |
|---|---|
| WAL | 0.89, 0.68, 0.74 |
| **WAL, with a lock file around each writing statement** | 1.04, 0.78, 0.97 |
| Rollback journal (`TRUNCATE`) | 2.09, 1.40, 1.81 |

The bug needs one connection's checkpoint to overlap another's commit, which the lock excludes. The rollback
journal also avoids it, but is twice as slow, and there a paused reader blocks every commit.
