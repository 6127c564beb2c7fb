# A job without a record hid its successors

**Symptom.** Job A had the successor B, and B the successor C. With B's record lost, a restore of A left C's pool valid, so two pools accepted the
same credentials. Likewise, C's confirmation did not retire A.

**Cause.** Each job stored only its direct predecessor, in etcd beside its record.

**Fix.** `prepare` writes the whole chain into the successor's `access.json`, and the servers store it under `predecessor/job-id`. A value of 0.3.1 is
a chain of one. A confirmation continues past a job without a record, but spares a running pool there, since an operator may have returned to it.

**One active-lineage key instead.** Each commit would compare one key, shared by a job and all its successors. This was not built:

- The key needs the id of the chain's first job. Stored jobs know only their direct predecessor, so they would still need the scan.
- Two successors of one job may run side by side, each for its own fleet. One key would stop one of them.
- `recover-metadata` reads the other records to learn which commits it gives up, so it scans anyway.

So the key would add to the scans, and replace none.

**Cost.** 33 bytes for each predecessor. A chain ends at the predecessor of the last job that an earlier release prepared.

**Test.** `test_job_without_a_record_hides_neither_its_predecessor_nor_its_successor`.
