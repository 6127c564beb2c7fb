# A rotation missed the successor job

**Found by.** An independent, model-labelled reading of the code, and reproduced.

**Symptom.** After a change of job, the manual's commands put the new certificate into the old job's directory. They succeeded, and the servers kept
the old one.

**Cause.** The commands had a fixed path.

**Fix.** They take the directory from each server's `server.env`.

**Test.** `tests/operations/test_documented_rotation.py` runs the manual's commands.

**Cost.** None.
