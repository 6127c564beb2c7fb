# An old device fails slow steps behind a bare proxy

**Found by.** An independent, model-labelled reading of the journal and the code.

**Symptom.** Behind a terminating proxy that adds no header, a device of 0.2.0 gets `102`, which the proxy takes for the final response.

**Cause.** Its request equals a direct one.

**Fix.** None; the bug is open. Without heartbeats for such requests, every direct device of 0.2.0 would lose its quick failover. Both shipped proxy
files and later devices are unaffected.

**Test.** `tests/server/frontend/test_heartbeats.py`, which is expected to fail.
