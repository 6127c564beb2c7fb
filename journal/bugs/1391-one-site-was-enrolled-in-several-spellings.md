# One site was enrolled in several spellings

**Symptom.** `north`, `North` and `NULL` became three sites. A device cannot change its site, so those of `North` escaped the limit and the pause of `north`.

**Cause.** `enroll` compared sites exactly, and the CSV parser had no null value.

**Fix.** `NULL` is an empty site ([1390](1390-the-notes-reader-guessed.md)). `enroll` refuses a new site that differs from one in the list, or from an enrolled one,
only in case, character width, spaces or a final period. Spellings that are already enrolled stay valid.

**Rejected.** Merging the spellings: the first one would become permanent without the operator having chosen it.

**Test.** `tests/cli/test_enroll.py`.

**Cost.** Two distinct sites need names that differ in more than that.
