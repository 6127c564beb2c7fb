# Repeating a restore

**Found.** A model-labelled review of the code. The manual's commands failed the second time, and `restore` could not be repeated after etcd
had failed at its last write.

**Cause.** The commands had a fixed prefix and directory name, and prepended the option, so the old one won. `restore` refused the directory
that it had filled itself.

**Fix.** Both names contain the time, and the old option is removed. `restore` recognizes its own unused directory, and stores the record
from it.

**Test.** `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** None.
