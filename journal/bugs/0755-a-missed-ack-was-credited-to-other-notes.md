# A missed ack was credited to other notes

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** After a kill and an append, new notes lost a pass and old ones gained one.

**Cause.** For an ack of an unknown upload, the device packed the step again, and appended notes go first.

**Fix.** `uploads.log` records each upload's hash and notes before it is sent. An ack that matches none counts through its marker.

**Test.** `tests/device/test_replacement.py`: `test_missed_ack_counts_for_the_notes_that_were_uploaded`.

**Cost.** One more fsync in each step.
