# An interrupt during indexing gave notes wrong keys

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** An application caught `KeyboardInterrupt` from `train` and trained again. After its next start, 8,000 notes got all their passes twice.

**Cause.** The interrupted batch was indexed again, so each note counted as its own second occurrence. Only an interrupted front made the device open its
state again.

**Fix.** An exception in any update of the packer does that too. An interrupted read of the notes file is repeated.

**Test.** `test_interrupt_while_notes_are_indexed_repeats_no_pass` in `tests/device/test_replacement.py`.

**Cost.** The call after such an exception loads the front and indexes the notes again.
