# The write of the last copy filled the disks

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** With 9 to 13 free bytes a weight, every survivor wrote the version, and the next commit had no space for its snapshot.

**Cause.** That snapshot stored the same state again.

**Fix.** Without spare space it is a hard link to the first one. A file system without links writes it as before.

**Test.** `tests/simulation/test_version_rescue.py`, `test_pool_commits_after_the_last_copy_has_filled_the_disks`, on simulated disks that
now have a capacity.

**Cost.** None. The smaller pool's later snapshots still need the space that docs/sizing.md gives for its size.
