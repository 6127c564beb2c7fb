# UTF-8 lines in an 8-bit file were trained garbled

**Found by.** An independent, model-labelled comparison of the manual with that of 0.3.0, which promised an error for text in two encodings.

**Symptom.** With `--encoding cp1252`, a line that another program appended as UTF-8 was trained as `cafÃ©`.

**Cause.** Most 8-bit encodings decode almost any bytes.

**Fix.** A line that is valid UTF-8 as a whole is an error, unless it may be a coincidence: at most two byte pairs, which give characters that the file's
encoding has no single byte for. Refusing those too would refuse `NESTLÉ®` and `Fuß…`. Nothing is decoded by a guess. A UTF-8 line whose only other characters
are one or two such letters, as `łza` under cp1252, has the bytes of valid cp1252 text of that kind, and is read as the option says.

**Test.** `test_utf8_line_in_another_encoding_is_an_error` and the two after it, in `tests/device/notes/test_reader.py`.

**Cost.** A rare line is valid in both encodings, such as `AMANHÃ…`. Its file must be saved as UTF-8.
