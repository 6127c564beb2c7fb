# A quiet registry, and the fence between releases

## Heartbeats in etcd

**Problem.** Each server wrote its registration twice a second. With 3 idle servers, one etcd member wrote 495 MB an hour.

The registration has one job: to show that a server which its peers cannot hear is alive, so that a minority does not evict a
majority. A peer that is heard needs no such proof.

| Option | Verdict |
|---|---|
| A longer interval | Expiry takes five intervals, so the survivors of a dead majority would wait that much longer. |
| Leases, whose renewals etcd does not log | SQLite has none, and an outage would expire everybody (0005). |
| Write only while some member or live server is not connected, or the epoch is failing (chosen) | 18 MB an hour. A peer's expiry starts when it is no longer heard, so it takes up to one peer timeout longer. |

Both figures are the etcd process's written bytes over 120 s. A write a minute remains, to reveal a store that is full.

A starting server used to detect another one with its `member_id` by watching that registration change. It now changes a probe key,
which the running server answers with a write. Overwriting the registration itself was the first idea, but a changed registration
counts as an abstention in the roll-forward's vote (0114).

## Releases

A server of 0.1.0 that cannot reach its peers eventually raises the epoch without them, and so would fence upgraded servers. It refuses
any pool record whose `format_version` is not 1, so the first epoch that an upgraded server raises sets it to 2. Doing that at startup
instead would end a roll-forward's vote early, and would fence a running pool of 0.1.0. Beside such a pool, an upgraded server exits
once it has seen a registration of the old format change twice. Both directions were run with real servers of both releases.
