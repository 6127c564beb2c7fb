# A new disk could not take the last copy without etcd

**Found by.** An independent, model-labelled reading of the code, and reproduced in the simulation.

**Symptom.** During an outage of etcd, a server whose memory had the last copy did not write it to the empty directory that had replaced its failed disk.

**Cause.** Every new directory was compared with the record in etcd before its first use.

**Fix.** A directory without an identity, a log or a history has nothing to compare, so the server accepts it with its last record. Any other still needs etcd.

**Test.** `tests/simulation/test_last_copy.py`, `test_only_an_empty_new_disk_takes_the_last_copy_without_the_metadata_store`.

**Cost.** None.
