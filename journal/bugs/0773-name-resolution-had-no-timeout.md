# Name resolution had no timeout

**Found by.** An independent, model-labelled reading of the journal and the code.

**Symptom.** A stuck resolver blocked a device or a command past every deadline, and prevented failover.

**Cause.** `getaddrinfo` was called in the connecting thread.

**Fix.** A name is resolved in a daemon thread, within the connection's timeout. The next attempt waits for the same lookup, so a slow resolver still
works.

**Test.** `tests/device/test_waits.py`: `test_device_leaves_a_name_that_does_not_resolve_in_time`.

**Cost.** One thread start for each connection to a name.
