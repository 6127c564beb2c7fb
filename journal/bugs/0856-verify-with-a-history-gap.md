# `verify` exited with 1 on a history gap

**Found.** A model-labelled review of the code, then reproduced. Its help promises 3 for missing evidence.

**Cause.** The failed read of the step history counted as an error.

**Fix.** If the pool then warns of `missing_history`, every promise is unverified.

**Test.** `test_lost_history_gives_a_warning_and_a_backup_that_states_the_gap` in `tests/operations/recovery/test_missing_data.py`.

**Cost.** The verdict comes after `--timeout-seconds`, since the holders may return.
