# A reset forgot the passes that a replacement had recovered

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** A replacement trimmed its file. After a restore and `--reset-on-divergence`, it gave 29 of 29 finished notes eight passes.

**Cause.** A reset archived only the ack log. The state then opened with no steps, which emptied the log of recovered passes.

**Fix.** That log is archived too. The passes that it has for the steps that the pool kept are restored with those steps' notes, both from one archive.
For a backup that is older than the replacement, see [1264](1264-a-reset-to-before-a-replacement-repeated-passes.md).

**Test.** `test_resets_keep_the_passes_that_a_replacement_had_recovered` in `tests/device/test_replacement.py`.

**Cost.** One more file for each reset.
