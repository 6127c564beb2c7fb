# `check-removal` approved the last copies

**Found.** An independent, model-labelled test of recovery. It approved erasing the only holders of 1,048,576 step records just after they
fell silent, and the only disks with the lost steps during a rollback stop.

**Cause.** Its fresh survey omitted steps without any holder, and the status's count of those was cached. It did not read the rollback.

**Fix.** `GET /history-holders` reports both from one current read. More missing steps than the servers had already recorded block the
removal.

**Test.** `tests/operations/test_removal.py`, and `test_later_disks_end_a_rollback_for_good` in
`tests/operations/recovery/test_documented_procedures.py`.

**Cost.** Up to 2 s for a silent `--url`.
