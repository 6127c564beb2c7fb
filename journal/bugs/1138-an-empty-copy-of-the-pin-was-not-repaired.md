# A peer's empty copy of the pin was not repaired

**Found by.** A lead of an independent, model-labelled review of [1094](1094-a-hung-write-outlasted-its-disk.md), and reproduced.

**Symptom.** A download of an empty copy failed with `FileNotFoundError`. The peer was not asked to repair it, and counted as a holder until its next scrub.

**Cause.** The first chunk created the temporary file.

**Fix.** The file is created before the first chunk.

**Test.** `test_peer_with_an_empty_copy_is_asked_to_repair_it` in `tests/server/test_pinned_checkpoint.py`.

**Cost.** None.
