# A full disk never deleted its redundant segments

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** In the simulation, a server with a full disk kept the share of a smaller pool after the others had returned.

**Cause.** Only an eligible server surveyed the history, and a full disk makes it ineligible.

**Fix.** A survey needs only a disk that holds its copies.

**Test.** `tests/simulation/test_history_handover.py`, `test_server_with_a_full_disk_deletes_its_redundant_segments`.

**Cost.** None.
