# A version written from memory had no manifest

**Found by.** A model-labelled review of [0581](0581-recovery-ignores-stop-snapshot.md).

**Symptom.** Servers lost their logs and wrote the version from memory. After a loss of power and etcd, `recover-metadata` refused with "no report
contains an intact round". With etcd's record the snapshots were usable.

**Cause.** Only the write before an exit added the manifest, and only on a server that was no holder.

**Fix.** Every such write adds it. A member keeps its last two manifests in memory, and answers its peers from there.

**Test.** `test_version_from_memory_suffices_to_recover_the_metadata` and the test after it, in `tests/simulation/test_version_rescue.py`.

**Cost.** A server that was not in the last round waits up to one peer timeout before it writes.
