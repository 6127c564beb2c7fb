# A second recovery dropped the ticket limit

**Found.** An independent, model-labelled test of [0531](0531-later-but-not-latest-disks.md). After a further recovery, a ticket that proved a loss
stopped nothing.

**Cause.** Only the record had the limit, so an erased etcd lost it. The remedy of a second rollback replaced it with its own.

**Fix.** Each manifest repeats the limit, and a recovery takes it from there, or else from any record of the pool. A new limit includes the one in
effect, raised to the version that the rolled-back pool reached if that pool lacked it: an independent, model-labelled test got a false stop without that.
A remedy that is repeated with later reports before any commit moves the limit to their version.

**Test.** `test_ticket_reveals_outdated_disks_after_a_further_recovery` in `tests/simulation/test_rollback_detection.py`, and
`test_later_disks_end_a_rollback_for_good` in `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** Three integers in each manifest for each such remedy. Other pools' manifests are unchanged.
