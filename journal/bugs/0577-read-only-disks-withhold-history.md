# Read-only disks withheld their history

**Found by.** An independent, model-labelled test of the fix in [0550](0550-idle-pool-ignores-failed-disks.md), which had caused it.

**Symptom.** All disks of a pool became read-only. New servers joined without 302 of 308 step records, and the old ones stopped without a warning.

**Cause.** A disk that did not count as a copy was no source either.

**Fix.** A failed disk that still passes the probe's read answers queries, and its inventory is marked as failed. Its steps are available
but have no copy, so new servers copy them before they join, and a stop hands them over, with the pinned checkpoint. An unreadable disk
still offers nothing, so it cannot block a join.

**Test.** `tests/simulation/test_disk_monitoring.py`, `test_new_servers_join_with_the_history_of_failed_disks_that_are_readable`.

**Cost.** A field in the inventory.
