# A rejected step cost its notes their passes

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** One note exceeded `max_activation`. After the operator had raised the limit, a replacement left that note and five valid ones with no pass.

**Cause.** The device skipped every note of a rejected step. Its markers still covered them, but their threshold ignored them.

**Fix.** Each note of such a step is tried alone, and only one that is rejected again is skipped.

At first a marker's threshold stayed at or below every skipped note, so a replacement repeated all passes since the first rejection. Now one step for each
skipped note has a *skip marker*, with that note's hash and priority. Later steps have *partial markers*, whose threshold holds for such a note only up
to that priority. They have an inverted fingerprint, and count only if all 62 bits match, so no marker of an earlier release is taken for one. A reader
searches its whole ack log for skip markers, since an old copy of a device may have one among its own steps.

In 160 random histories with rejections, appends and restarts, half of them also with trims, old copies, resets and 8-byte markers, no note lost a pass.
In the other half, the replacement repeated 19 passes instead of 867. On a real pool, a replacement that ran 0.3.0 repeated the notes and skipped none.

**Still open.** A step with a skip marker records no progress, so a replacement repeats it until a later marker covers it. A note that was accepted
later repeats its own passes while another is still skipped. With a pool of 0.3.0, or beyond 255 passes, partial markers do not count.

**Test.** `test_only_the_invalid_note_of_a_rejected_step_is_skipped` and the three after it, in `tests/device/test_replacement.py`, of which the last is
expected to fail. `test_replacement_skips_no_pass_while_notes_are_rejected` in `tests/device/notes/test_pass_markers.py`.

**Cost.** Two more meanings of a marker. A device keeps 8 bytes for each change of its markers' fingerprint, and hashes each note once more if a partial marker matches.
