# The example client skipped new notes

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** After its file was replaced, it exited without a step.

**Cause.** It derived the passes from its sequence.

**Fix.** It records each upload's notes, and counts passes by note.

**Test.** `tests/examples/test_typescript_client.py`: `test_each_note_gets_its_passes_when_the_file_changes`.

**Cost.** Steps that its directory does not record, such as those before the upgrade, count for no note.
