# The size of `replication/`

**Problem.** The design review asked for a package below 12,600 lines, in which `Member` only wires its parts. It has about 15,250.

**Done.** `Member`'s reads, its status and its rollback rules moved to `membership/current_reads.py`, `pool_report.py` and `rollbacks.py`. It went from 380 lines to about 245, and the
package grew by 77, for imports and constructors. 48 seeded fault schedules give the same acks, versions and fault counts before and after.

**Not done.** No deletion was found that keeps the behaviour.

| Candidate | Finding |
|---|---|
| Unused names | One, which tests read |
| Repeated code | The 22 longest matches of four or more lines are mostly signatures, fields and constants |
| One comparison of lineages | Every comparison rests on `Ancestry.contains_commit`, and a starting server classifies its disk with `CommitEvidence.compare_with`. `recover-metadata` and the tickets have their own rules. Tickets would need a commit id, which changes their format. |

A smaller package therefore needs one store for the history's segments and the checkpoints, or fewer features.
