# A ticket of a test restore stops the original pool

**Found.** An independent, model-labelled test of the operator's tools. A device trained on a backup that was restored and confirmed
with `--metadata-file`, and then showed its ticket to the original pool.

**Cause.** The ticket has a later timeline. The pool receives exactly the same request if the restore was real, and its own servers were started again by
mistake. It must stop then, since it lacks steps that the job has acked.

Only the operator knows which restore is a test. `--metadata-file` does not show it, since a real pool can be restored to one machine. Ignoring such
tickets would lose acked steps in that case, whereas the false stop loses nothing and ends with `confirm-access`.

**Decision.** The code stays. The manual now says to give such a test its own devices.

**Test.** `test_ticket_of_a_test_restore_does_not_stop_the_original_pool` in `tests/simulation/test_rollback_detection.py` is expected to fail.
