# The quarantine counted rehearsal's keys as devices

**Found by.** A model-labelled review of the code. It was reproduced on a ledger, and not on a pool.

**Symptom.** If half of the devices are outlying, the model is at fault and no device is slowed. In a small fleet that had rehearsed, all 34 devices
could be outlying and still be limited to one step in 100. Which devices the status names was not affected.

**Cause.** The total included up to 256 keys of rehearsal for each server, which are never outlying.

**Fix.** The quarantine uses the same count as the status.

**Test.** `test_diverged_model_defers_no_device`.

**Cost.** None.
