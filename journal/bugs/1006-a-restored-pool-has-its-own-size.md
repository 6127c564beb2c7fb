# A restored pool has its own size

**Found by.** A model-labelled reading of the code: `restore` forgets that the old pool had five members, so two servers ack with two copies.

**Cause.** That is intended. `restore` creates a new pool, as its help has said since 0.3.0, and a new pool of two also acks with two copies. It serves no
device before `confirm-access`, and requires three copies from its first epoch of five.

**Attempt.** The backup stored `peak_member_count`, and the restored pool inherited it. A restore onto two surviving machines then waited for `shrink`, which
breaks a procedure that works in 0.3.0. The change was undone.

**Test.** `test_backup_of_a_pool_that_cannot_commit_is_restored` in `tests/operations/recovery/test_backup.py` has required this behaviour since that release.
