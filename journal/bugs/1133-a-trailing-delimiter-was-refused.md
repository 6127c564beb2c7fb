# Valid rows with a trailing delimiter were refused

**Found by.** An independent, model-labelled review of [1101](1101-a-row-of-another-width-was-trained.md).

**Symptom.** Under `id,text,comment`, the rows `2,,"wet, torn",` and `1,damaged,"box damaged, rewrapped",` were errors. Release 0.3.0 read them correctly.

**Cause.** The check looked for the text, a delimiter and a space anywhere in the line.

**Fix.** The text must be nonempty, and the next field must follow that space. `1,bin empty, north,` stays an error, since it is ambiguous, and so does
`moved A1|A2` under `text,site`. The manual now has that rule.

**Test.** `test_row_may_omit_or_add_empty_fields` in `tests/device/notes/test_tables.py`.

**Cost.** None.
