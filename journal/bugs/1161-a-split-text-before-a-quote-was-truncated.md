# A split text was truncated if two spaces or a quote followed its comma

**Found by.** An independent, model-labelled review of [1133](1133-a-trailing-delimiter-was-refused.md).

**Symptom.** Under `id,text,comment`, the rows `1,box wet,  torn,` and `1,label says, "fragile",` were trained without the second half of their text. So was
a text with a space before its delimiter.

**Cause.** The check searched the line for the next field's value, which had lost its spaces and quotes.

**Fix.** The check parses the line with leading spaces kept, and tests whether the field after the text starts with one.

**Test.** `test_row_that_is_split_wrongly_is_an_error` in `tests/device/notes/test_tables.py`.

**Cost.** None.
