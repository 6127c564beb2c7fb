# Valid tables were misread or refused

**Found by.** An independent, model-labelled review of the fixes to notes and jobs.

**Symptom.** A data row with the value `text` and another column's name became the header. A quoted note of several lines was refused. The fix of 0763
caused both.

**Cause.** Two known names made a row a header, and one delimiter without a space made a value a join.

**Fix.** Such a row is ambiguous if it would move the text column, and is then an error. A delimiter with a space inside the value shows prose.

**Test.** `tests/device/notes/test_reader.py`: `test_row_that_may_be_a_header_with_a_moved_text_column_is_an_error` and the test after it.

**Cost.** 0.3.0 read that row as data, rightly or not.
