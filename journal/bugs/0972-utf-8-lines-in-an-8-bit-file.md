# UTF-8 lines in an 8-bit file are trained garbled (open)

**Found by.** An independent, model-labelled comparison of the manual with that of 0.3.0, which promised an error for text in two encodings.

**Symptom.** With `--encoding cp1252`, a line that another program appended as UTF-8 is trained as `cafÃ©`.

**Cause.** Most 8-bit encodings decode almost any bytes.

**Why it is open.** Those bytes are also a valid file in the stated encoding, so only a guess can refuse them. We tried one, and it
[refused valid files](1090-valid-8-bit-text-was-refused-as-utf-8.md). A UTF-8 or UTF-16 file with a line in another encoding is an error.

**Test.** `test_utf8_line_in_another_encoding_is_an_error` in `tests/device/notes/test_reader.py`, which is expected to fail.
