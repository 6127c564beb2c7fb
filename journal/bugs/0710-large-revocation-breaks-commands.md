# A long list of revocations broke every later command

**Found by.** An independent, model-labelled test of the front end.

**Symptom.** After a list of 450,000 ids, which itself failed, each command evicted a server.

**Cause.** Each command normalized, sorted, encoded and hashed all revoked ids on the event loop. Each round's digest copied them too.

**Fix.** `ControlState` applies a command to the values that it names, and keeps a sum of their hashes for the digest. Only a snapshot
encodes the ids, without sorting. The API commits a long list in batches of 10,000, and a member proposes a bounded number of commands for a
round. Beyond 1,000,000 named ids, only lists of up to 100 new ids are accepted.

**Test.** `tests/replication/test_access_control.py` and `tests/server/test_access.py`. On real processes the list took 16 s, later commands
took about 1 s, no member changed, and the longest gap between acks was 0.3 s.

**Cost.** A long `set_revoked` is no longer atomic; `revoke` never was. The stored fields are the same. The ledger's digest differs, but
only servers of one release compare it.
