# A valid JSON array was logged as invalid

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** Each rewrite logged an error 2 s later.

**Cause.** The reader continued at the end of the file, and parsed an empty string.

**Fix.** An unchanged array is not read again.

**Test.** `tests/device/test_note_source.py`: `test_rewritten_json_array_logs_no_error`.

**Cost.** None.
