# Review of overlapping rounds, roll-forward and the front end

This review is model-labelled; the reviewer wrote none of the code. It checked the promises P1 to P5 against
`replication` (without the SQLite store), the engine's trainer, weight store, scheduler, round resources and task
graph, and a step's path through `server/frontend`, `server/api`, `server/admission` and rehearsal. It did not cover the
arithmetic kernels, checkpoints, monitoring or the device.

## Defects

Each was reproduced before its fix, and has a test.

| Defect | Cause | Fix |
|---|---|---|
| Every server exits at once when one of several absent sites returns. | `set &= dict.keys()` builds a new set, so the teacher kept the site, and looking up its share raised `KeyError`. The tests had let one site leave at a time. | Update the set in place. Any other exception now only restarts rehearsal. |
| A power loss, and then one lost disk, lose the weights. | One server that starts alone commits a round that only it logged. If the round had a snapshot, the others deleted the previous one on starting, before they had any copy of the new one. | No truncation while the record says `lacks_copies`. `recover-metadata` may return to that round's parent. |
| A round that lacks copies is acked. | Only retries and reads checked `lacks_copies`. A running member that applied its own attempt was stopped by a timeout alone, which a suspended machine's clock does not reach. | The next round answers those steps. |
| After `recover-metadata`, a retry can be acked from one copy. | It adopted a round that few members had logged without setting `lacks_copies`. | Set it if a reporting holder lacks the round. |
| One device takes gigabytes of a server's memory. | A download whose client reads nothing holds its buffers for 120 s, and a device may start 50 a second. 400 of them added 541 MB to the two processes. | A device's ninth download closes its oldest. The same 400 add 34 MB. |
| An evicted server exits. | `is_serving` lags the record, and rehearsal looked up the member's rank in it. Reproduced with a stub of the member. | Check the membership. |

The second fix keeps the data, but the pool still stops until an operator runs `recover-metadata`. Undoing the
commit automatically was not built: the version in etcd would decrease under running servers.

## Suspicions that tests did not confirm

| Suspicion | Test | Result |
|---|---|---|
| Packed weights of an aborted attempt survive. | 470 rounds of the real engine with random cancellations, partial staging and 138 aborts, against a serial engine, at three memory limits | Equal scores, gradients and digests |
| A valid upload is non-finite or slow, so one device can abort or delay rounds. | 320 degenerate steps of 256 tokens in both encodings, on the reference model's base weights | None was non-finite. The slowest was an ordinary one, at 1.4 times the median. |
| A request passes the front end without a valid credential, or reaches a log. | 3,416 malformed requests to a real server, with altered paths, headers, framing and bodies | No success for an anonymous or revoked client, no status 500, no line in the log, no leaked descriptor |
| Other sequences of sites break rehearsal. | 300 random sequences of up to 8 sites, after the fix | No exception |

## Left as it is

These come from reading, and were not measured.

- A site that an operator pauses, or whose devices are revoked, counts as absent. Rehearsal then preserves what it taught.
- One device can spend much of a server's event loop on history pages (10 ms each, 50 requests a second). Its predictions
  on an unpinned pool copy each version under the replica's lock, which delays that member's commit.
- `optimizer_resets` grows by one entry for each reset, and every round scans it for each owned tile. It would take
  hundreds of crashes of all holders to matter.
- A server that is still copying the state does not know the revocations, and answers `job` for a revoked device.
