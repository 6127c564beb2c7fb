# A successor that was abandoned before the upgrade

**Found.** An independent, model-labelled test of [0530](0530-abandoned-successor.md). After the upgrade, its leftover servers ended every live server.

**Cause.** 0.3.0 stored no `predecessor/retired` key, so the first start after the upgrade retired the restored pool.

**Fix.** A server stores that key before it upgrades a record that has commits.

**Test.** `test_successor_that_was_abandoned_before_the_upgrade_retires_nothing` in `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** A successor that first ran under an earlier release never retires its predecessor, whose servers must be stopped by hand.
