# A damaged ack log repeated the last step's notes

**Found by.** An independent, model-labelled review of the device's fixes.

**Symptom.** Three notes got a fifth pass. The fix of 0755 caused this.

**Cause.** The downloaded last ack found its notes in `uploads.log`, so its marker was not applied.

**Fix.** All markers from the first record without notes are applied, as at a start.

**Test.** `tests/device/test_replacement.py`: `test_damaged_log_repeats_no_note`.

**Cost.** None.
