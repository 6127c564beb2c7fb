# A repair of the bundle showed in other calls

**Found by.** An independent, model-labelled review of the device's fixes.

**Symptom.** `step_count` was 0 during a repair, and a stopped device exited with 1 if its digest met the damage. The fixes of 0750 and 0770 caused
this.

**Cause.** There is no session during a repair, and only attempts repaired.

**Fix.** The previous count is kept, and `compute_digest` repairs too.

**Test.** `tests/device/test_damaged_bundle.py`: the last two tests.

**Cost.** None.
