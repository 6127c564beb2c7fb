# Copying the history before joining

**Problem.** A new server joined as soon as it had the weights, and `status` then reported three copies. An operator or an autoscaler
that replaced each server once the last one served could so discard every copy of the old history, although no two servers were
ever down together. The delayed stop of journal 0080 covered SIGTERM only. The pinned checkpoint had the same window.

A vote without the history endangers no new round. The harm is that `serving` and `/readyz` claim a redundancy that does not exist.

| Option | Verdict |
|---|---|
| A warning | Scripts and orchestrators wait for readiness, not for the absence of warnings. |
| Always copy first | At 11,000 steps/s, each day of history is 68 GB, or about an hour at 20 MB/s (computed). A pool of 24 would wait that long for every replacement, to add a 24th copy. |
| Copy first unless 3 members hold it, in at least 2 zones if there are several (chosen) | A large pool replaces servers as fast as before. The last three holders cannot be replaced faster than the history is copied. |

Heartbeats carry each server's number of missing steps and whether it has the pinned checkpoint. A server counts as a holder if
no connected peer has more, so data that nobody has blocks nobody. The rule is evaluated only for joiners, and adds nothing to a round.

**Cost.** A pool below its minimum size, such as a restored one, now waits for the copy. Backfill therefore drops its rate limit while no peer has an open round, and asks
the peers in rotation. A joiner may still lack the few rounds between its last heartbeat and the new epoch; it fetches those at once, no longer after a second.

**Ways to wait for ever, and their remedies.** A holder with undetected damage would always seem to have more than the joiner. So every
read of the history records the damage that it finds, also a read for a peer, and a joiner that downloads a corrupt checkpoint makes
its source verify it. A stopping server now also waits for servers in `copying_history`, even if the pool cannot commit without them.

`tests/simulation/test_history.py` replaces every server while the copy is blocked for a minute.
