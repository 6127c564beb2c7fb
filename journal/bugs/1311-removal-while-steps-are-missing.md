# `check-removal` passed while steps were missing

**Symptom.** The holder of some step records started once on an empty directory, as after a boot without its volume. `check-removal` then passed, although
its disk had the only copies ([1015](1015-removal-after-a-start-without-the-disk.md)).

**Cause.** The pool sees the same bytes after a disk was replaced, so no evidence can separate the two cases.

**Fix.** The command fails while the history has a gap, unless the operator passes `--accept-missing-steps`. The earlier checks still apply with that option.
Entry 1015 had tried a refusal without an option, which nothing could end.

**Test.** `test_start_on_an_empty_directory_does_not_permit_the_removal_of_the_last_copy`, which was expected to fail.

**Cost.** After a real loss of step records, every later removal needs the option.
