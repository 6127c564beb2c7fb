# A starting device used a half-written line

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** It trained on the fragment of a text line, or exited on that of a JSON line.

**Cause.** The first read treated the file as complete.

**Fix.** If that read ends in an unterminated line or an error, the device waits until the file is 2 s old. If the file changes meanwhile, the line is
held back.

**Test.** `tests/device/test_note_source.py`: `test_line_that_is_being_written_at_the_start_is_held_back`.

**Cost.** Such a start takes up to 2 s longer.
