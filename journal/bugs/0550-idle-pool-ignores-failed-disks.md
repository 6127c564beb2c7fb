# An idle pool ignored failed disks

**Found by.** An independent, model-labelled test of durability.

**Symptom.** Four disks of an idle pool failed 20 s apart. `copy_count` stayed 3, and a clean stop lost the model.

**Cause.** Only a round's write could mark a disk as failed, and copies were inferred from membership.

**Fix.** `MonitoredDisk` wraps every call of the log and the history. Each second it reads a marker file past the page cache, writes and
syncs the next marker, and lists the directory. A disk holds copies only while that has recently passed. The heartbeat's coverage, the
history's inventory and the pinned checkpoint use that one signal, and a failure ends the epoch. A call that hangs raises OSError. Its age
is counted in ticks, because by the clock a paused process would look like a hung disk. An idle pool also rereads its log, at 16 MiB/s at
most. A full disk still holds its copies.

Empty rounds at intervals were rejected: they need etcd and a working pool, read nothing back, and change the version of a finished job.

The simulation now has failed, hung, emptied and exchanged disks, idle periods and staggered stops, and every run compares `copy_count` with
the disks' contents.

**Test.** `tests/simulation/test_disk_monitoring.py`, `test_idle_pool_replaces_each_lost_copy_before_the_next`.

**Cost.** One small synced write a second on each server, one `stat` for each disk call, and a field in the heartbeat. The effect on the
step rate was not measured separately.
