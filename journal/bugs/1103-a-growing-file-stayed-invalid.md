# A growing file stayed invalid although it had become valid

**Found by.** A lead of an independent, model-labelled test of the clients, and reproduced.

**Symptom.** A running device read a title line, or the first byte of a byte-order mark. It refused the table or the UTF-16 text that followed, until a restart.

**Cause.** The first bytes decided the format and the encoding, and an error was taken as final for every later append.

**Fix.** After an error in appended content, the device reads the whole file once. An error in a file shorter than a byte-order mark is not final.

**Test.** `test_file_whose_start_hides_its_format_is_read_once_it_has_grown` in `tests/device/test_note_source.py`.

**Cost.** One more read of a file that becomes invalid.
