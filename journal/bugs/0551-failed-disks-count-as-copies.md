# Failed disks counted as copies

**Found by.** An independent, model-labelled test of durability.

**Symptom.** Four of five servers reported a failed disk. `copy_count` stayed 3, so the survivor wrote nothing. Its planned stop waited for
those four without end.

**Cause.** `count_copies` trusted every running member of the epoch, whatever its heartbeat said about its disk.

**Fix.** It trusts a member only with `has_intact_log`: the disk passes its probe ([0550](0550-idle-pool-ignores-failed-disks.md)), and has
lost nothing since its last snapshot. A stop no longer waits for peers with failed disks.

**Test.** `tests/simulation/test_disk_monitoring.py`, `test_survivor_writes_the_version_while_the_servers_of_all_lost_disks_run`.

**Cost.** None beyond the probe.
