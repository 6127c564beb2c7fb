# A hung disk kept its share of the history

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** In an idle pool, its segments stayed at two usable copies.

**Cause.** The placement covers all eligible servers, and a hang made no server ineligible.

**Fix.** A hang is now a disk failure ([0550](0550-idle-pool-ignores-failed-disks.md)), and such a disk gives no inventory.

**Test.** `tests/simulation/test_disk_monitoring.py`, `test_idle_pool_moves_the_history_share_of_a_hung_disk`.

**Cost.** None beyond the probe.
