# A damaged removal log skipped a note

**Symptom.** After damage to `removals.log`, a removed text that had returned got no passes.

**Cause.** A `FrameFile` drops all that follows a damaged frame, which suits only data that the pool has too.

**Fix.** Each frame also goes to `removals.copy.log`, and the longer file repairs the other. Skipping only the damaged frame would still lose its removals.

**Cost.** A second sync for each removal.

**Test.** `test_damaged_removal_log_skips_no_note` in `tests/device/passes/test_removals.py`.
