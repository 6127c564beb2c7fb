# Noticing a rollback of all disks

**Problem.** etcd's and all servers' directories were copied, the pool trained on and revoked a device, and the copies were put back. Version 49
became 34, step number 101 was used twice, and the revoked device trained. A ticket that the pool had signed for version 49 arrived and was
refused as `stale`.

## What is evidence

| Candidate | Verdict |
|---|---|
| A `begin` with more acks than the pool has | Any device can invent it, and one device could then stop 60,000. It stays a `diverged` rejection. |
| A ticket's version, above that of a linearizable read (chosen) | Signed. It proves nothing once the pool has passed that version again. |
| A ticket's sequence and chain hash, which the ledger lacks (chosen) | Signed, and only ever for a committed list. It remains evidence at any later version. |
| A signature on each ack | Also proves the loss of a device's very last step, but changes the ack log's format and adds an HMAC to every ack. The last ticket misses that case only if its version was not lost either. |

A ticket arrived only with an upload, and after an outage of minutes few devices still have one in flight. So a device now stores its last
ticket in a file without a sync, which takes 25 µs, and sends it with `begin`. The healthy path costs one HMAC and two integer comparisons; the list is compared
only if the device's own is rejected. A ticket ahead of the local ledger waits for a shared linearizable read, so lag is never evidence.

## The stop

| Option | Verdict |
|---|---|
| Fence the record in etcd, so that servers exit | Nothing would be left to say why, or to take the confirmation. |
| A command in the ledger that suspends access (chosen) | It is durable and pool-wide like any command, and reuses `confirm-access`, whose meaning is already "repeat the lost revocations". |

## Old tickets

Tickets carry a timeline, which each recorded rollback and each `restore` raises. An earlier timeline is no evidence, and its upload is `stale`.
A later one is evidence.

| Timeline as | Verdict |
|---|---|
| A counter | A second rollback to before the first confirmation repeats its value, and the first branch's tickets stop the pool again. |
| A random id with a list of known ones | The same second rollback, or a `restore`, erases the list. |
| No field, but `issued_at_seconds` against the confirmation's time | One server with a fast clock makes old tickets new. |
| The Unix time of the rollback's record, at least one more than any seen (chosen) | Increases across erased records. A clock that goes back between two rollbacks costs at most another confirmation for each erased timeline. |

**Wrong guess.** The first version cleared its local "evidence pending" flag 0.2 s after the commit, so a prompt confirmation was followed by
refusals. The flag is now derived from the ledger's timeline.

**What remains.** Steps are acked until the first such device connects. In a busy fleet that is the first seconds.
