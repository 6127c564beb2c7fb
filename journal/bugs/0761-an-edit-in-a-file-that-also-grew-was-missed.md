# An edit in a file that also grew was missed

**Found by.** An independent, model-labelled reading of the journal and the code.

**Symptom.** The old text stayed in use until a restart.

**Cause.** Only 64 KiB at each end of the earlier content were compared.

**Fix.** The CRC-32 of all bytes that were parsed is compared. Changes are noticed by the inode's change time, which a writer cannot preserve.

**Test.** `tests/device/test_note_source.py`: `test_edit_in_the_middle_of_a_large_file_that_also_grew_is_read`.

**Cost.** A step that follows an append reads the whole file, without parsing it.
