# Three writers ignore a replaced data directory

**Found by.** A lead from the work on failed and replaced disks (0550 to 0581).

**Symptom.** In a directory that replaced its own, a server deletes teacher files and pin candidates, and overwrites the held-out curve.

**Cause.** These writers use paths, and lack the check of [0579](0579-foreign-directory-loses-pin.md).

**Status.** Open; no fix was tried.

**Test.** A strict expected failure: each of the three tests in `tests/server/test_replaced_directory.py`, with a fake member.
