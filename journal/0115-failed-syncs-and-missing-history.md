# Failed syncs and missing history

**Problem.** After a failed fsync, Linux keeps the pages readable and marks them clean. The next pass over
copied history read them, found no gap, and `check-removal` allowed the last real copy to be deleted.

| Option | Why it is not enough |
|---|---|
| Sync again | It succeeds without writing. |
| Remember the failed range | A restart forgets it, and a crash before the sync leaves no error to remember. |
| Evict the pages after a failure | Advisory. `sync_path` does it for every writer, as a second defence. |
| Count only what this process wrote and synced, or the saved cursor covers (chosen) | |

Backfill therefore writes what it reads, once. The cursor is lowered before a repair below it. Writes and
syncs hold one lock, since the kernel reports an error to only one of two concurrent syncs. Steady rounds gain
no disk operation; a restart rewrites about the 16,384 records (1.2 MB) by which the cursor may lag.

| Other writer | After a failed sync |
|---|---|
| Log entries, identity, cursor | The file is deleted. |
| Pinned checkpoint | The temporary file is deleted. A renamed file counts only after its directory is synced. |
| Device ack log | The next append overwrites it, and the pool has every ack. |
| Device bundle and snapshot | Checksummed, and downloaded or replayed again. |

**Missing history.** Each backfill pass counts the steps that no peer sent, and the smallest count of any serving
member is the warning. "No member has everything" would also fire while disjoint copies merge. A backup accepts
a gap only while that warning stands, so one failed request cannot shorten it.

**Slow pins.** Unpinned files expire by age, and no timeout bounds a pin. The pinning server's own file never
expires while it works. It renews the other copies before the commit and confirms them again after it, so a
pause in between can delay the three copies but not make `pin` succeed without them.

**The same kind, found later by random schedule 444.** A server that was killed between writing and syncing its disk's pool id read the id from the
page cache at its restart, and never synced it. After a power loss, its disk then looked empty, so its vote (0114) let a peer commit a round
that it had not logged. No ack was lost, since such a round is withheld. A server without log entries now syncs the id when it starts.
