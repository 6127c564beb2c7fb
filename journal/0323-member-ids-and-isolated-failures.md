# Duplicate member ids, discarded exceptions and monitoring on the ack path

## Two processes with one member id

**Problem.** A server was paused, another process started under its id at another address, and the first resumed. Both kept running: 30 epochs in
45 s, with healthy members evicted. The check at the start cannot see a paused process.

| Option | Verdict |
|---|---|
| Peers tell one of them to exit | They cannot know which, and a partition gives two answers. |
| An owner key beside the registration | One more read in every poll. |
| The registration changes only by compare-and-swap (chosen) | No more requests. A starting process may replace only the predecessor that it found silent, or one at its own address. Whoever finds another owner exits. A delayed write of a dead process fails its comparison. |

A replaced process that cannot reach etcd does not learn of it, so peers also ignore its heartbeats while the registered process is heard. In the
simulation, no epoch follows its return, with or without 20 s of such an outage.

## Discarded exceptions

`run_all` raised the first exception and dropped the rest, so an `AssertionError` beside an `OSError` became a recoverable disk error. Logging the
rest would have let the process continue. `cancel_tasks` now raises any exception that is neither a `SplittuneError` nor an `OSError`, which
covers every helper and every cancelled task.

## Monitoring

The training statistics ran before the acks and in replay, so one exception would have stopped every member at one version, and again after each
restart. They now run after the acks, on a copy that replaces them only on success. For 10,000 steps, 3.5 to 4.7 ms remain before the acks, and
5.5 to 11.5 ms have moved after them (`python -m benchmarks.operations.monitoring_cost`, on a busy machine). A lazy property was the first plan, but
admission reads the statistics while it builds the grant on an ack, which would have put the work back before the ack.

## Compacting a shared etcd

Leaving compaction to etcd is the simplest rule, but pools installed from the 0.2.0 manual have no auto-compaction and would fill up. Servers
therefore count the keys outside their prefixes in one transaction, and compact only if there are none. `deploy/etcd.env` now also turns on
auto-compaction.
