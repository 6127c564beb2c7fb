# The first completion after a pin timed out

**Found by.** An independent, model-labelled test of a pool with Pythia-1b.

**Symptom.** `complete` timed out after `pin`.

**Cause.** A server's first prediction waited for the lock that a scrub or a copy holds, hashed the whole file from the disk, and then hashed it again
while opening it.

**Fix.** It opens the file at once, which verifies its SHA-256; every later read is checked as before. Only a missing or damaged file goes through the
store. On a 2 GiB file, the removed pass took 2.4 s and the remaining one 3.5 s; this model's file is about three times as large. The device's download
no longer uses up its default timeout either ([1092](1092-a-download-ignored-the-timeout.md)). We did not run the 1B pool again.

**Test.** `test_prediction_on_an_intact_pin_does_not_wait_for_the_store` in `tests/server/test_prediction.py`. `test_predictions_never_use_a_damaged_pin` still passes.

**Cost.** None.
