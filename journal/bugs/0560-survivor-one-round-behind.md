# A survivor that was behind wrote nothing

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** In the simulation, all snapshots of a tile were lost while the only other server was one round behind. A power loss then lost
the model, although the last round was on disks.

**Cause.** The write required the committed version.

**Fix.** With no copy left, a server writes the versions that it has. Logged rounds then complete them. A round that is on no disk and in no
memory is still lost.

**Test.** `tests/simulation/test_version_rescue.py`, `test_survivor_that_is_behind_writes_its_version_if_no_copy_is_left`.

**Cost.** None while a copy exists.
