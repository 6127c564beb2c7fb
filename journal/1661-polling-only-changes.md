# Polling etcd for changes only

**Problem.** Each server read the record, the probes and the whole registry twice a second. etcd sent 1.0 MB/s to 24 idle servers, and 5.9 MB/s to 64 ([1302](1302-limits-of-members-and-devices.md)).

| Option | Verdict |
|---|---|
| A watch | Not built. Membership counts successful polls, so that an outage of etcd expires nobody, and a range proves that etcd has a quorum while a silent watch proves nothing. Polls would remain, and SQLite has no watch. |
| One range with `min_mod_revision` (chosen) | The interface and its guarantees stay, and an idle poll returns no key. |

etcd's API reference says that a range's `count` is unaffected by filters, so a count that differs from the cached keys reveals a deletion. The cursor is the highest `mod_revision` that the
client has seen, not the header's revision, so a stale answer skips no change. A restored etcd reuses revisions: the client reads everything again after a lower revision, a failed request, or 3 s
without a read. A missed change could only delay a server's exit, since every commit and every read uses `get` or a swap.

A server that does not reach all its peers writes its registration with each poll, and every server then receives it. Above 24 servers, that interval and the expiry grow with the pool, so a poll returns about
24 registrations at most. The survivors of a dead majority of 96 therefore wait 10 s instead of 2.5 s.

**Left.** Under load each poll returns the record, whose size grows with the members. etcd also still scans the range's keys. [1660](1660-relayed-heartbeats.md) has the measurements.
