# A reset to before a replacement repeated every pass

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** After a backup, a device took a few more steps, was replaced, and trimmed one line. After the restore and `--reset-on-divergence`, 29 of 29 finished
notes got eight passes.

**Cause.** The recovered counts included lost steps, so the reset dropped them ([1096](1096-a-reset-forgot-recovered-passes.md)). The markers of the kept steps
no longer matched the trimmed file.

**Fix.** When a device recovers passes, it saves the keys of its notes. When it downloads a history from the start, it also compares the markers with those keys.
A marker matches only the keys that it was made from, so a damaged or outdated file cannot skip a pass, and needs no checksum.

**Test.** `test_resets_keep_the_passes_from_before_a_later_replacement` and the test after it, in `tests/device/test_replacement.py`.

**Cost.** A file of 8 bytes for each note, written at each recovery. Only the latest is kept. After a reset, such a device indexes its notes once more.
