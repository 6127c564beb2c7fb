# A kill during a snapshot leaked a file

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** Each kill left a hidden file of the front's size.

**Cause.** `save_file` writes to a random name first.

**Fix.** A start deletes such files.

**Test.** `tests/device/test_recovery.py`: `test_start_deletes_the_files_of_an_interrupted_snapshot`.

**Cost.** None.
