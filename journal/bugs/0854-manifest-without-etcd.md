# A server without etcd got no manifest

**Found.** A model-labelled review of the code, then reproduced. A stopping server's request for its last manifest failed if the peer had later commits.

**Cause.** As in [0528](0528-planned-stop-without-etcd.md), it could not confirm those commits.

**Fix.** Without etcd, a manifest needs no confirmation. Its hash is compared with the record.

**Test.** `test_server_without_the_store_gets_a_manifest_from_a_later_peer` in `tests/simulation/test_histories.py`.

**Cost.** None.
