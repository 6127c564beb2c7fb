# An upgraded idle device replayed at every start

**Found by.** An independent, model-labelled review of the device's fixes.

**Symptom.** Each `complete` replayed the whole log. The fix of 0750 caused this.

**Cause.** Only an ack replaced the ignored snapshot.

**Fix.** The start replaces it.

**Test.** `test_snapshot_that_an_earlier_release_computed_from_a_damaged_bundle_is_replaced`.

**Cost.** None.
