# `inspect-log` reported another job's disk

**Found.** A model-labelled review of the journal. Without suitable steps on the disk, the check of the job id was skipped.

**Cause.** A disk named only its pool.

**Fix.** The identity file also has the job id and the base digest. A report of an older disk says whether its check was possible, and a
recovery needs one positive result. It also refuses a job directory with other base weights.

**Test.** `test_disk_without_a_step_is_not_reported_under_another_job` in `tests/simulation/test_histories.py`.

**Cost.** The identity file is rewritten once.
