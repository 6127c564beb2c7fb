# An invalid byte was logged at each append

**Found by.** An independent, model-labelled review of [1137](1137-a-title-row-left-a-file-invalid.md).

**Symptom.** With an invalid byte in the first 256 KB of `notes.txt`, a running device read the file and logged the error after every append.

**Cause.** A chunk that fails to decode adds no lines to the count, so the file seemed short enough for a later header to correct it.

**Fix.** The format is provisional only after the search for a header has decoded the whole file and found fewer than 20 lines.

**Test.** `test_undecodable_line_is_logged_once_until_it_is_corrected` in `tests/device/test_note_source.py`.

**Cost.** None.
