# An idle device learned no new servers

**Found by.** An independent, model-labelled review of the device's fixes.

**Symptom.** After all its servers were replaced, it retried only those. The fix of 0758 caused this.

**Cause.** The poll no longer requested the job's description.

**Fix.** It requests and saves it after the history.

**Test.** `tests/device/test_idle.py`: `test_idle_device_learns_new_servers`.

**Cost.** None.
