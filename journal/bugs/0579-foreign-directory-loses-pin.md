# A server deleted the pin in another pool's directory

**Found by.** An independent, model-labelled test of the fix in [0553](0553-emptied-disk-rejoins.md).

**Symptom.** A wrong volume took the place of a running server's directory. The server refused it, but deleted its pinned checkpoint as expired.

**Cause.** The checkpoint store uses paths, and did not check the directory.

**Fix.** It does so before it deletes, scrubs or copies a pin.

**Test.** `tests/server/test_pinned_checkpoint.py`, `test_files_expire_only_in_the_own_data_directory`.

**Cost.** One more disk call a second while a checkpoint is pinned.
