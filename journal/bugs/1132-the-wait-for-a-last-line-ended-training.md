# The wait for a last line ended training, or was omitted

**Found by.** An independent, model-labelled review of [1100](1100-a-late-file-without-a-final-newline.md).

**Symptom.** A replaced device with `--steps=100` exited as idle after 18 steps, when its file was trimmed and saved without a final newline.
A replacement that started while such a file was being copied repeated passes.

**Cause.** The wait was reported as a lack of notes. Its deadline was not set if the line was held back at the start.

**Fix.** The attempt is retried during the wait. The deadline is set when the wait begins ([1160](1160-the-wait-for-a-last-line-never-ended.md)).

**Test.** `test_replacement_waits_for_the_last_line_of_a_file_that_arrives_later` and the test after it, in `tests/device/test_replacement.py`.

**Cost.** None.
