# A disk that returned empty counted as a copy

**Found by.** An independent, model-labelled test of durability.

**Symptom.** A running server's directory vanished and returned empty. It rejoined without a snapshot, and the loss of one other disk lost
the model.

**Cause.** The lists of log entries and history segments were in memory, and nothing compared them with the disk. The lock and the
directory's syncs also stayed with the old directory.

**Fix.** The probe ([0550](0550-idle-pool-ignores-failed-disks.md)) notices another directory, a wrong marker, and missing or shortened
files. A replaced directory must pass the checks of a start before it is used, and then none of its files counts until it is written again.
Exiting instead was rejected, because that server's memory may be the last copy.

**Test.** `tests/simulation/test_disk_monitoring.py`, `test_emptied_disk_of_a_running_server_gets_all_its_data_again` and
`test_running_server_does_not_touch_a_directory_of_another_pool`; `tests/replication/adapters/test_disk.py`.

**Cost.** A replaced directory is rewritten even if its files were right.
