# Restoring and downloading ignored SIGTERM

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** `--steps 0` retried for a minute after the signal.

**Cause.** `synchronize` ignored `stop`, and a whole download was one attempt.

**Fix.** A `stop` during `synchronize` ends it with an error. A download checks for `stop`, `pause` and the step's timeout after each range.

**Test.** `tests/device/test_waits.py`: `test_stop_ends_the_retries_of_synchronize` and the test after it.

**Cost.** None.
