# Tables trained row numbers or the wrong column

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** A TSV from pandas trained each note with its row number. After a second header that renamed a column, another column was trained. A stray
quote beside numeric or empty columns joined rows. `null` in a JSON array was refused.

**Cause.** The comma was tried first, and the tab of an unnamed column was stripped as whitespace. A repeated header had to be a subset or a superset.
Any comma of the row that looked like prose excused a join.

**Fix.** A delimiter that the header contains goes first. A row with the text column and another known name is a header. Only delimiters inside the
joined value decide. A null row is empty. The same test found that UTF-8 lines in a file read with `--encoding cp1252` are accepted. They are valid in
that encoding, so only a guess could refuse them, and the manual's example was corrected.

**Test.** `tests/device/notes/test_reader.py`: `test_unnamed_columns_changed_headers_and_null_rows_give_the_notes` and the test after it.

**Cost.** None.
