# A pin could commit with all copies in one zone

**Found by.** A model-labelled review of the code, and reproduced with simulated peers.

**Symptom.** While no server of the second zone could copy the file, `pin` succeeded with three copies in the first. The loss of that zone would
have lost the checkpoint.

**Cause.** The choice of holders preferred another zone, but only their number was checked.

**Fix.** The pin is refused unless its copies are in two zones, or all members are in one.

**Test.** `tests/server/test_pinned_checkpoint.py`, `test_pin_commits_only_with_a_copy_in_a_second_zone`.

**Cost.** No checkpoint can be pinned while the members of all other zones lack the space for it.
