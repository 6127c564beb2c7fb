# A reset forgot the passes of the acks that the pool kept

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** After a restore and `--reset-on-divergence`, a device that had trimmed its file gave 29 of 29 notes eight passes.

**Cause.** It downloaded the remaining acks without their notes, and their markers no longer matched.

**Fix.** A downloaded ack takes its notes from an archived log that has the same step number and scalar at its sequence. Passes that the device had
itself recovered from markers are [archived too](1096-a-reset-forgot-recovered-passes.md).

**Test.** `test_reset_keeps_the_passes_of_the_acks_that_the_pool_still_has` in `tests/device/test_replacement.py`.

**Cost.** A download of acks reads the archived logs.
