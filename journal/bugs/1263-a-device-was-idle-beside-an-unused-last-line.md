# A device reported idle while a last line was unused

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** A note was appended without a newline. Ten seconds later, `train(step_count=100)` returned 0.

**Cause.** The 2 s for which such a line is held back start when the device sees it, and a device without other notes did not wait.

**Fix.** It waits as a replacement does ([1100](1100-a-late-file-without-a-final-newline.md)). Counting from the file's timestamp would avoid the wait, but
a coarse timestamp or a skewed clock would then let a half line through.

**Test.** `test_device_waits_for_the_last_line_before_it_reports_idle` in `tests/device/test_replacement.py`.

**Cost.** Such a call takes 2 s longer, or up to 6 s if the file keeps changing. With a shorter `timeout_seconds`, `run_step` returns `TIMED_OUT` instead of `IDLE`.
