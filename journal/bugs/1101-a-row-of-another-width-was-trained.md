# A row of another width was trained as wrong text

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** Under `text;device_id;site`, the appended line `pallet damaged,h1,north` was trained whole. Under `id,text,comment`, the row
`1,bin 4 empty, picked from reserve,` lost half of its note.

**Cause.** A row could omit its last fields, or add empty ones, whatever else it contained.

**Fix.** Two forms are errors: a single field that another delimiter splits into the header's width, and a row that is too wide and whose text is
followed by a delimiter and a space, unlike the header's fields. Refusing every other width would refuse files that 0.3.0 read correctly.

**Still open.** An unquoted line break gives two short rows, which look like two rows without their last fields.

**Test.** `test_row_that_is_split_wrongly_is_an_error` and the test after it, in `tests/device/notes/test_tables.py`. The open case is expected to fail.

**Cost.** Under `text;site`, the short row `2,5 kg missing` needs quotes or its `;`.
