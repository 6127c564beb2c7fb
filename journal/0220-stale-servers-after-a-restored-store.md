# Stale servers after a restored metadata store

**Problem.** Servers A and B stop at version v, and C and D continue. etcd is restored to v. C and D exit, since their logs are ahead.
But A and B see a record that matches their disks, form a pool, and ack step numbers again. Once that pool has passed C's epoch and version, C
joins it, truncates the only log of the acked rounds, and keeps its own records under the same step numbers.

| Option | Verdict |
|---|---|
| Require a majority of the record's members to restart | A and B can be that majority, and a pool may continue with a minority. |
| Recognize the restore by etcd's cluster id or revision | A stale server has seen no later revision, and a restored data directory keeps the id. |
| A counter for each disk, in the store and on the disk | Finds the rollback however late, but needs a write on every epoch and special cases in `recover-metadata`. |
| A server that has the proof fences the record (chosen) | One compare-and-swap before it exits. No commit or epoch follows, and every server that reads the record exits. |
| A returning server compares its last step record with a peer's (chosen) | Covers the late case, and also a "lost" member that returns after `--allow-possible-loss`. |

A server fences only if its log is ahead in a later epoch than the record's last commit. Within one epoch, every member has the proof or rolls
the round forward (journal/0114). The same test keeps an ancient disk from stopping a recovered pool, whose epochs are 1,000 higher.

The comparison precedes the first fetch of the ledger. Until it succeeds, the server truncates no log and sends no history. A
member of the current epoch, or a disk with the last committed manifest, needs none, so neither a round nor a regrouping waits for it.

**Wrong guess: the fence is enough.** The test's reader got version 10 after an ack of 24, from a stale server that started half a second
before the others. A server outside the epoch now serves reads only after three polls of the store, as it already waited to form an epoch.

**What remains.** If every server with a later commit stays down for longer than that, the others cannot tell the restore from the failure of those servers, and
must continue after such a failure. The comparison does not see lost rounds that held only commands.

`recover-metadata` now also counts tiles that survivors wrote from memory (journal/0113); it used to refuse that pool.
