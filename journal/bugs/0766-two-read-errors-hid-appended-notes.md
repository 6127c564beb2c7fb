# Two read errors hid appended notes

**Found by.** An independent, model-labelled reading of the journal and the code.

**Symptom.** After two I/O errors, the file was not read until it changed again.

**Cause.** The second error used up the only pending retry.

**Fix.** Each I/O error schedules another read.

**Test.** `tests/device/test_note_source.py`: `test_file_is_read_after_repeated_io_errors`.

**Cost.** None.
