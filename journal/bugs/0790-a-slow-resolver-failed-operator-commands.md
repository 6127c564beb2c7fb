# A slow resolver failed operator commands

**Found by.** An independent, model-labelled review of the device's fixes.

**Symptom.** With lookups of 5 s and five names, `status` exited with 1. The fix of 0773 caused this.

**Cause.** A lookup had only the 4 s of a connection attempt.

**Fix.** It has the request's timeout.

**Test.** `tests/device/test_waits.py`: `test_slow_resolver_gets_the_timeout_of_the_request`.

**Cost.** None.
