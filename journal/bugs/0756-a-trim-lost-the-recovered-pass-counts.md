# A trim lost the recovered pass counts

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** After a replacement, removing the first line made the device train every note four more times.

**Cause.** The counts were derived from the markers at every start, and a marker needs all the notes that its device had.

**Fix.** `recovered-passes.log` stores them. Its entries are dropped if the ack log loses their steps.

**Test.** `tests/device/test_replacement.py`: `test_recovered_counts_survive_a_trim`.

**Cost.** 8 bytes of disk for each recovered pass.
