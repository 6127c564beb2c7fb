# Telling the histories of a job apart

**Found.** An independent, model-labelled test of recovery. After a confirmed rollback, one returning server made all others exit.
`recover-metadata` then selected its abandoned history, and lost five acked steps and a revocation.

**Cause.** "Later" meant a higher epoch or version, and both repeat after a rollback.

**Fix.** Each epoch starts a branch, whose id is a hash of its members' random incarnations. Manifests and the record list the branches, so
a disk is compared with the record by ancestry. A branch is *deliberate* if it follows a restore, a confirmed rollback, or a recovery that
gave something up. A server whose commits the record lacks exits. If the record is its ancestor, it fences the record. If the pool has a
deliberate branch that it lacks, it does nothing more. Otherwise it makes the pool record a rollback. `recover-metadata` ignores abandoned
reports, and refuses two histories between which no operator has chosen.

| Option | Verdict |
|---|---|
| An id that only a restore, a recovery and a confirmation change | A rollback forks the history before anybody knows. Both sides would have the same id. |
| Raise the epoch by 1,000 at a confirmation | A second rollback erases that, and a lost commit is still not noticed. |
| A file on each disk that records its last commit | Not needed: a confirmed command is always followed by a round, whose entry proves it. |
| The history id in the TLS handshake | A connection opens before its server has read the record. Each message's envelope has it instead. |

**Wrong guess.** Unset fields were thought to leave old manifests' hashes unchanged. With over 15 declared fields, msgspec writes a longer map
header whatever is set. The test of a released manifest caught that, and the hash now covers a plain map.

**Test.** `tests/simulation/test_histories.py`, `tests/replication/formats/test_ancestry.py`, and the fault schedules from seed 800.

**Cost.** Record format 4 and peer protocol 4. The record and each manifest grow by 13 bytes an epoch, up to 3.3 kB, and by 26 bytes for
each older deliberate branch. A disk that is over 256 epochs old is compared only by its step records, as before. The time was not measured.
