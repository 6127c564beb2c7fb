# A large model's snapshots stop commits (open)

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** With a 1B model, a snapshot, a failure or a join stopped commits for 37 to 73 s (0450, 0490).

**Cause.** An epoch's first commit waits for the new holders' snapshots, and a full log waits for the periodic one.

**Fix.** None. Committing before the new holders have a snapshot would ack steps without three copies. Avoiding both needs a log with two
sets of holders at once, and lifting the log's bound fills disks that were sized by it. Neither was built. The documents now agree on the
waits.

One attempt, 0e5edd6, let a pool of at most four members continue its log after a change. **It lost data, and 2c193d6 reverted it.** A member
voted without the latest snapshot, and the commit then made it delete its only one while it still counted as a copy. The loss of the two other
disks lost the model. [1030](1030-first-commit-counts-an-obsolete-snapshot.md) has the same mistake with unchanged holders.

**Test.** `tests/simulation/test_version_rescue.py`, `test_commits_continue_while_new_holders_write_a_large_snapshot`, which is expected to
fail. `test_first_commit_of_an_epoch_counts_no_snapshot_below_its_watermark` fails at 0e5edd6.

**Cost.** Steps are refused or late meanwhile. None is lost.
