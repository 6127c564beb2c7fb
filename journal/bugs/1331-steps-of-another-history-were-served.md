# Steps of another history were served

**Symptom.** After a rollback, a server served the records of the lost history if their segment was copied into its directory
([0585](0585-copied-files-are-overwritten.md)), or if its disk had no log and filled a gap of the pool
([1004](1004-a-diverged-disk-was-admitted-without-a-comparison.md)).

**Cause.** Nothing in a row named the history that had committed it.

**Fix.** A round's ledger update has 32 bits of its branch id, and so has each of its rows. The ledger lists the first step of each tag. A read omits a
step with another tag, so it is repaired like a damaged one. A starting server whose last steps no peer holds sends them to the peers, whose ledgers
compare the tags. Steps of earlier releases have the tag 0 and keep their rows. That value is compared too, so an untagged row cannot stand in for a step
that was committed after the upgrade. The tags replace the file `step-commit`, which is now only read.

| Option | Result |
|---|---|
| XOR the branch id into the upper half of the existing checksum (the prototype) | It served no foreign record. But by its arithmetic, the lower half does not depend on the top 3 bits of a word, and a flipped bit in the tag reads as a foreign row, which stops the pool. Rows now have a new checksum that covers the tag. |
| Take the expected tag from the pool record's ancestry (the prototype) | It keeps 256 branches, since every commit sends it to etcd, and a restore starts a new one. The ledger is in every snapshot and backup already. |
| A hash for each segment | Not built: one lost row would invalidate a million. |

**Cost.** A row's checksum has 32 bits instead of 64, so it misses one damaged row in 4 billion. The ledger grows by 12 bytes for each epoch with steps.
The identity file has format version 3, so no earlier release opens a data directory that this one has started on.

**Limits.** Two histories that both committed a step before 0.4.0 have the same tag for it, and only the checks of 1004 apply. A server still appends to a
segment that is copied in, and then repairs it, since no check is atomic with another program's copy. The test no longer asserts that the file is unchanged,
but that it is repaired.

**Tests.** The last two of `tests/simulation/history/test_foreign_history.py`, and `test_disk_of_another_history_fills_no_gap_of_the_pool[False-3-False]`.
