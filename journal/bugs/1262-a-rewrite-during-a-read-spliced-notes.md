# A rewrite during a read spliced notes

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** An application trimmed a file of 10,000 notes in place. The device trained on texts that nobody had written, such as `8898 pick palrt`.

**Cause.** One chunk came from the old content and the next from the new. The file's state was compared only before the read. For the same reason, a half line
that was appended just after that comparison counted as complete.

**Fix.** If the state differs after a read, the device compares the checksum of the bytes that it read with the file's. On a mismatch, or if it used an
unterminated line, it keeps its earlier notes and reads again before the next step. Until then it is not idle: an independent, model-labelled test
of the first fix saw `device --steps 2` exit with 0 and no step.

**Test.** `test_trim_during_a_read_splices_no_note` and the three tests after it, in `tests/device/test_note_source.py`.

**Cost.** A file that is rewritten in place during every read is not used, and each read logs a warning. Parsing a private copy would shorten that
window, but needs the file's size in free space.
