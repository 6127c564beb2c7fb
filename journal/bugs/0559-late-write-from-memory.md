# The write from memory was late with a large model

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** With the round time of Pythia-1.4b, the write that is promised within 2 s started after 47 s.

**Cause.** The delay for each remaining copy was a round's time, and a failed write was repeated only after the lag timeout.

**Fix.** They are 0.75 s and 4 s at any size.

**Test.** `tests/simulation/test_version_rescue.py`, `test_write_starts_within_two_seconds_with_the_round_time_of_a_large_model`.

**Cost.** After a failure that leaves two copies, a large model's servers now write the version beside the next round's snapshot, until that
round commits. Not measured at that size.
