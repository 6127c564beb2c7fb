# An empty round cancelled the write before an exit

**Found by.** An independent, model-labelled test of the fix in [0881](0881-stopped-zone-leaves-one-zone.md).

**Symptom.** The last server of a zone exited with code 0 and no snapshot if the other zone's members changed meanwhile, as in a staggered stop. The
loss of that other zone then lost the model.

**Cause.** The write required the record's version, although the snapshot stays valid across empty rounds.

**Fix.** A server remembers the records that only empty rounds have followed. A former holder writes the version that it has reached among them,
and only a commit that changes the content abandons the write.

**Test.** `tests/simulation/test_last_copy.py`, `test_last_server_of_a_zone_writes_its_version_although_an_empty_round_follows`.

**Cost.** None.
