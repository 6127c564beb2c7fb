# A late file without a final newline was trained again

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** A replacement started with an empty notes file, and then got the old one, whose last line had no newline. It repeated passes for 2 s.

**Cause.** That line is held back for 2 s, and no marker matched the file without it.

**Fix.** While a line is held back and the history's last marker matches nothing, the device takes no step.

**Test.** `test_replacement_waits_for_the_last_line_of_a_file_that_arrives_later` in `tests/device/test_replacement.py`.

**Cost.** Such a device waits for 2 s, or up to 6 s if the file keeps changing.
