# A guess overrode the encoding

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** With `--encoding utf-16-le`, a file that starts with U+9000 was trained as big-endian text.

**Cause.** `json.detect_encoding` also guesses from the positions of zero bytes.

**Fix.** It is called only for a file with a byte-order mark.

**Test.** `tests/device/test_note_source.py`: `test_only_a_byte_order_mark_overrides_the_encoding`.

**Cost.** UTF-16 without a mark needs `--encoding`, as documented.
