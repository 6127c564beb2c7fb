# A title row left a growing file invalid

**Found by.** An independent, model-labelled review of [1103](1103-a-growing-file-stayed-invalid.md).

**Symptom.** A running device read a tab-separated title row in `notes.txt`. It refused the table that was appended, until a restart.

**Cause.** An error in a whole-file read was final, although a header within the first 20 lines changes the format.

**Fix.** An error in a file whose name selected plain text is final only once it has 20 lines.

**Test.** `test_file_whose_start_hides_its_format_is_read_once_it_has_grown` in `tests/device/test_note_source.py`.

**Cost.** Such a short invalid file is read, and its error logged, after each append.
