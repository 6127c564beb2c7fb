# The pin was never copied into a deleted directory

**Found by.** An independent, model-labelled test of durability.

**Symptom.** After `checkpoints` was deleted, every attempt failed with ENOENT.

**Cause.** The free space was measured before the directory was created.

**Fix.** It is created first. That call, and the others that change the directory, now run on threads, because a frozen file system would
block the event loop.

**Test.** `tests/server/test_pinned_checkpoint.py`, `test_server_restores_the_pin_in_a_deleted_directory`.

**Cost.** None.
