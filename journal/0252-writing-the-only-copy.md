# Writing the only copy

**Problem.** After the loss of a tile's holders, the survivors wrote it from memory only if etcd was reachable, and not at all on SIGTERM.
The files had a format of their own, which the copy count ignored.

**Rule.** A member that cannot confirm three durable copies of its version writes all parts as an ordinary snapshot, unless its own disk
already has all of them. It applies the rule while it waits, at a planned stop, and when it exits because etcd lost its data.

| Question | Options | Choice |
|---|---|---|
| Which parts | Only those that lack copies, or all | All. A later loss would otherwise need a second file with the same name, and a snapshot of all parts counts as a copy whoever holds it. |
| When | At once, or after a delay | After 0.25 s, plus 0.75 s for each remaining copy. The next commit usually restores the copies within a second, and a write of everything would slow it down. A commit abandons the write. |
| What confirms a copy at an exit | Any unexpired heartbeat, or a new one | A heartbeat from the last two intervals, after waiting that long. A peer that died 0.5 s earlier still has an unexpired one. |

Servers keep sending heartbeats during that wait, so those that stop together confirm each other's copies and write nothing. The cost: a
server that stops after the others cannot tell stopped peers from erased ones, and writes a full snapshot. A server that hears only a part of an idle pool also writes one, once for each version.
