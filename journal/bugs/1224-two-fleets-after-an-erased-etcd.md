# A job and its successor of 0.3.0 do not both survive an erased etcd (open)

**Found by.** An independent, model-labelled test of the fixes in [1012](1012-an-unconfirmed-successor-broke-the-retirement.md).

**Symptom.** Both had run side by side since 0.3.0. If the job was recovered first, its successor's start retired it. In the other order, `recover-metadata`
refused the job. No disk changed.

**Cause.** The key that marks the successor's confirmation as older than the upgrade is lost with etcd, so the successor repeats that confirmation.
The refusal is a regression of 1012's fix, which stays: without it, both pools acked revoked devices after a return to the old job.

**Fix.** None was tried. Treating the recovery's version like the upgrade's in `retire_predecessor` may spare a running job.

**Test.** `test_job_and_its_successor_of_an_earlier_release_both_survive_an_erased_etcd`, which is expected to fail.
