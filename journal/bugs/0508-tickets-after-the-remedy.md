# A ticket from before the stop, after the later disks are back

**Found.** An independent, model-labelled test of recovery. A device that had trained between the rollback and the stop stopped the
recovered pool again.

**Cause.** The recovery started no timeline.

**Fix.** The record shows an unconfirmed rollback, so `recover-metadata` may replace it under the same prefix. It then starts a timeline
without suspending access. Any other recovery keeps the timeline, because a ticket is the only evidence that its reports were outdated.

**Wrong guess.** The first version took the mark from the parent's ledger, and relied on the round that follows a command. The original
script stopped the servers before that round.

**Test.** `test_later_disks_end_a_rollback_for_good` in `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** If etcd is erased before this remedy, the recovery knows of no rollback, and such a ticket costs one `confirm-access`.
