# Valid 8-bit text was refused as UTF-8

**Found by.** A model-labelled review of the fix in [0972](0972-utf-8-lines-in-an-8-bit-file.md), and reproduced.

**Symptom.** With `--encoding cp866`, one line such as `тип` or `шов` made the whole file an error. Release 0.3.0 read it.

**Cause.** That fix refused a line whose bytes are also valid UTF-8, with exceptions for the coincidences that we had thought of.

**Fix.** The detection is removed, and `--encoding` alone decides. A narrower rule would still refuse some valid lines, such as `AMANHÃ…` in cp1252.

**Test.** `test_text_that_resembles_utf8_is_read_in_its_encoding` in `tests/device/notes/test_reader.py`.

**Cost.** 0972 is open again, as in 0.3.0.
