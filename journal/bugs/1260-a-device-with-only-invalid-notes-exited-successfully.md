# A device with only invalid notes exited successfully

**Found by.** An independent, model-labelled review of [1131](1131-seven-invalid-notes-ended-the-device.md).

**Symptom.** The pool rejected each of 100 notes. `device --steps 10` took no step and exited with 0, where 0.3.0 exits with 1.

**Cause.** The notes ran out before the limit of 256 rejections, so the device was idle. Release 0.3.0 gives up after 8 rejected steps.

**Fix.** Once no other note is left, the device raises the pool's error if the notes that it skipped since its last ack would fill 8 steps. With fewer it
idles, as 0.3.0 does, so that a few invalid notes do not end a device that waits for new ones.

**Test.** `test_rejection_of_every_note_raises_below_the_limit_of_uploads` and the test after it, in `tests/device/test_device.py`.

**Cost.** None. Near the limit the two releases can differ, since the sizes of 0.3.0's steps are random.
