# Exchanged directories waited for each other's lock

**Found by.** An independent, model-labelled test of the fix in [0553](0553-emptied-disk-rejoins.md), which had caused it.

**Symptom.** Two running servers whose directories were exchanged both stayed out of the pool.

**Cause.** Each released its old lock only once it had the new one.

**Fix.** It releases the old one first.

**Test.** `tests/replication/adapters/test_disk.py`, `test_exchanged_directories_do_not_wait_for_each_others_lock`.

**Cost.** None.
