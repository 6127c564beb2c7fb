# A moved column or a stray quote was trained

**Found by.** An independent, model-labelled test of clients.

**Symptom.** After the header `id,text`, an appended export with `text,time` made the device train on its times. A stray quote joined three rows
without an error if one of their notes contained a comma and a space.

**Cause.** A row that shared only `text` with the header was always data, and one delimiter of prose disabled the check of quotes
([0797](0797-valid-tables-were-misread-or-refused.md)).

**Fix.** Such a row is an error if all its values are identifiers, unless it is the first row or an earlier row had `text` as another column's
value. Delimiters of prose are now left out of the count of each line's fields.

**Still open.** `text,Created at` is also a valid row of a table of message types, and `"fragile` followed by `2,4 pipes of 12"` is also a valid
note with a decimal comma. A correct writer produces those bytes, so refusing them would stop devices with valid files.

**Test.** `tests/device/notes/test_tables.py`. The two open cases are expected to fail.

**Cost.** A valid table is refused if its first row with the value `text` in another column is a later row and has only single words.
