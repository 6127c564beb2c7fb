# The example client erased another device's log

**Found by.** An independent, model-labelled review of the device's fixes.

**Symptom.** With a wrong credential, the log was emptied without an error. The fix of 0780 caused this.

**Cause.** Any unexpected seed counted as a torn record.

**Fix.** Only a zeroed word does. Another seed is an error.

**Test.** `test_log_of_another_device_is_refused_and_kept`.

**Cost.** None.
