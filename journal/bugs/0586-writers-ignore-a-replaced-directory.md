# Three writers ignore a replaced data directory

**Found by.** A lead from the work on failed and replaced disks (0550 to 0581).

**Symptom.** In a directory that replaced its own, a server deletes teacher files and pin candidates, and overwrites the held-out curve.

**Cause.** These writers use paths, and lack the check of [0579](0579-foreign-directory-loses-pin.md).

**Fix.** Each calls `Member.check_directory` before it changes a file, and so does the checkpoint store before an export or a requested copy.
That check now reads the marker ([0585](0585-copied-files-are-overwritten.md)).

**Test.** `tests/server/test_replaced_directory.py`.

**Cost.** None.
