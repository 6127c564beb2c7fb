# Reports of an earlier recovery

**Found.** An independent, model-labelled test of recovery. A second recovery took two reports of the first, exited with 0 and lost 8 acked
steps. The report of a replaced, empty disk had the same effect.

**Cause.** Any report with a member's id counted, and the documented commands never cleared their directory.

**Fix.** Each start appends an id to the disk, and each manifest names its holders' ids. A report that lacks the id in the last rounds is
refused, as is one that is over a day old. The commands clear the directories.

With an empty etcd, the command cannot recognize reports that are all equally outdated. So the record keeps the last log entry of each
report, and each starting server compares its log with that. A later entry fences the record. No server uses the record until every reported server has
passed. Before, servers with old disks could start first and ack step numbers again, and a single later round
without steps was deleted as an aborted one.

| Rejected option | Reason |
|---|---|
| Let one holder be absent | An independent, model-labelled test lost 5 acks: that holder had continued with a server that had left. |
| Wait only for the holders | A further such test lost 8 acks: two former members had continued from the snapshots of their planned stop. |
| Compare epochs instead of start ids | A slow disk may skip a whole epoch. |
| A challenge in the store, which `inspect-log` must copy | 0.3.0's documented commands give `inspect-log` no etcd options, so they would fail during an outage. A restored etcd would also bring an old challenge back. |

**Test.** `test_recovery_refuses_reports_that_do_not_cover_the_last_round` and the two each of `test_recovery_from_reports_*` and `test_outdated_reports_*` in
`tests/simulation/test_histories.py`; `tests/operations/recovery/test_documented_procedures.py` has real servers.

**Cost.** Report format 3, one sync and one read of etcd at each start, and 6 bytes a member in each manifest. After a recovery, the pool waits for
those servers, unless the recovery had `--allow-possible-loss`. A lost member that continued with an unreported server is noticed only when that server starts.
