# The limits of cgroup version 1 were ignored

**Found by** reading.

**Symptom.** On such a host, `serve` would start a thread for each core despite a CPU quota, and `doctor` would count memory beyond the limit.

**Cause and fix.** `common/machine.py` read only the files of version 2. It now reads both.

**Test.** `test_limits_of_cgroup_version_1_apply`, on a directory with the kernel's file names. **Cost.** None.
