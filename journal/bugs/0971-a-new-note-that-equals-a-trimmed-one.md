# A new note that equals a trimmed one gets no pass

**Found by.** An independent, model-labelled reading of the code, and reproduced.

**Symptom.** A device trains on `A, B`. The file is trimmed to `B`, and `A` is appended. The device stays idle.

**Cause.** As documented, a note is its text and the number of equal notes before it. The new `A` has the identity of the old one.

**Fix.** None; the bug is open, because no rule keeps the other promises too:

- `B, A` is also the reordered file, whose notes must get no further pass. A stopped device sees the same bytes in both cases.
- A running device that sees `B` and then `B, A` may be watching a program rewrite the reordered file.
- A replacement has only `B, A`, so it could not compute an identity that depends on trimmed notes, and no marker would match.

To avoid it, trim the file only between jobs. A text that is affected has already had all its passes once.

**Test.** `test_new_note_that_equals_a_trimmed_one_gets_its_passes` in `tests/device/test_replacement.py`, which is expected to fail.
