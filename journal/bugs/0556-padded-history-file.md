# A zero-filled tail was taken for later steps

**Found by.** An independent, model-labelled test of durability.

**Symptom.** A server exited with "the metadata store is behind" after a repair had padded its history file.

**Cause.** `get_last_step_number` used the file's size.

**Fix.** It returns the last row whose checksum is right.

**Test.** `tests/simulation/test_disk_monitoring.py`, `test_zero_filled_tail_of_the_history_proves_no_commit`.

**Cost.** One read of up to 72 KiB for each call.
