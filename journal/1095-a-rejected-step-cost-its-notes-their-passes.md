# A rejected step cost its notes their passes

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** One note exceeded `max_activation`. After the operator had raised the limit, a replacement left that note and five valid ones with no pass.

**Cause.** The device skipped every note of a rejected step. Its markers still covered them, but their threshold ignored them.

**Fix.** Each note of such a step is tried alone, and only one that is rejected again is skipped. A marker's threshold stays at or below the priority of
every skipped note.

**Test.** `test_only_the_invalid_note_of_a_rejected_step_is_skipped` and the test after it, in `tests/device/test_replacement.py`.

**Cost.** A replacement repeats the passes that were made while a note was skipped, since one threshold cannot name an exception
([0977](0977-a-replacement-after-a-trim-repeated-the-file.md)). That case is expected to fail.
