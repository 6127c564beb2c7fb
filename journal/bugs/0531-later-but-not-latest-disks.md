# The remedy with disks that are not the latest

**Found.** An independent, model-labelled test of [0508](0508-tickets-after-the-remedy.md), which caused it. A recovery from later, but not the latest,
disks ended the stop. Ten acks and a revocation stayed lost.

**Cause.** The new timeline voided every earlier ticket without `confirm-access`.

**Fix.** A ticket above the recovered version remains evidence. If the abandoned history has passed that version too, its tickets look the same, so the
recovery suspends access.

**Test.** `test_later_disks_end_a_rollback_for_good` in `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** One `confirm-access` in that second case.
