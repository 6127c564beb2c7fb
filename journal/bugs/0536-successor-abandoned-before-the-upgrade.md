# A successor that was abandoned before the upgrade

**Found.** An independent, model-labelled test of [0530](0530-abandoned-successor.md). After the upgrade, its leftover servers ended every live server.

**Cause.** 0.3.0 stored no `predecessor/retired` key, so the first start after the upgrade retired the restored pool.

**Fix.** A server stores the record's version before it upgrades a record that has commits. Only a `confirm-access` after that version retires the
predecessor, and only if that is stopped. The first fix stored the key itself, so a successor that was confirmed after the upgrade retired nothing.

**Test.** `test_upgraded_successor_retires_its_predecessor_only_at_a_confirmation` in `tests/operations/recovery/test_documented_procedures.py`.
Its first version could kill the old release before any commit, so it now commits a command.

**Cost.** A successor that was confirmed under an earlier release never retires its predecessor, whose servers must be stopped by hand.
