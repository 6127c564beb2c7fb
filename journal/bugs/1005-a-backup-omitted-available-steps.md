# A backup omitted steps that the pool had

**Found by.** A model-labelled review of [0807](0807-lost-history-prevented-a-waiting-pools-backup.md). The test shortens one read of a real pool.

**Symptom.** In a pool that had lost two step records, `backup` accepted a read that lacked many more, and listed them all as lost.

**Cause.** Any `missing_history` warning excused any short read, also one during a holder's restart.

**Fix.** It repeats the read until it lacks no more steps than the status reports, and fails after its timeout. Steps whose holders are all
stopped are still left out and listed, as in 0.3.0. The new check at once showed a second omission: after a disk error, a read skipped the
last round's records, which are in memory. It now includes them.

An independent, model-labelled test then showed that the last server's backup failed if its disk was read-only, since such a server does not update its
count. After the timeout, `backup` therefore asks for a new survey.

**Test.** `test_reported_gap_does_not_excuse_steps_that_one_read_has_missed` in `tests/operations/recovery/test_missing_data.py`, and
`tests/faults/test_last_server_backup.py`.

**Cost.** A backup can wait for the servers' next survey, about a second, or for its timeout if the only disks are read-only.
