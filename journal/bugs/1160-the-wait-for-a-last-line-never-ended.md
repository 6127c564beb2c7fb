# The wait for a last line never ended

**Found by.** An independent, model-labelled review of [1132](1132-the-wait-for-a-last-line-ended-training.md).

**Symptom.** A replaced device's file was trimmed, and its writer left the last line unterminated after each append. With 3 s between calls,
`run_step(timeout_seconds=5)` always timed out: 0 acks in 60 s.

**Cause.** The wait's timeout restarted whenever the file had changed and had not been read for 2 s.

**Fix.** The timeout starts when the device begins to wait, and is reset only by a read that holds back no line.

**Test.** `test_wait_for_the_last_line_ends_while_a_writer_appends` and the two tests after it, in `tests/device/test_replacement.py`.

**Cost.** None.
