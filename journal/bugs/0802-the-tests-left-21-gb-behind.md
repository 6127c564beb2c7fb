# The tests left 21 GB behind

**Found by.** An independent, model-labelled test of the commands.

**Symptom.** pytest kept the temporary directories of three runs, which could fill the disk.

**Cause.** That is its default retention.

**Fix.** It keeps only those of the last run's failed tests.

**Test.** None; the directory's size is measured after a run.

**Cost.** None.
