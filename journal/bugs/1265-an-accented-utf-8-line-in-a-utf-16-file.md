# An accented UTF-8 line in a UTF-16 file was trained garbled

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** `carton endommagé`, appended as UTF-8 to a UTF-16 file, was trained as CJK characters, with no error.

**Cause.** The check for such lines needed five ASCII bytes before the line feed.

**Fix.** It accepts UTF-8's other bytes there too.

**Test.** `test_error_names_file_line_and_cause` in `tests/device/notes/test_reader.py`.

**Cost.** A UTF-16 file is refused if a Gujarati letter directly follows a CJK or Hangul character; the same text in UTF-8 is accepted.
A line whose bytes are also plausible UTF-16 still passes, as in [0972](0972-utf-8-lines-in-an-8-bit-file.md).
