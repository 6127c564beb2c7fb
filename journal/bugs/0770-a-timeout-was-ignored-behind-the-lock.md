# A timeout was ignored behind the lock

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** `complete(timeout_seconds=1)` took 18 s while another thread waited for the pool.

**Cause.** The lock was acquired without the deadline.

**Fix.** Every call with a deadline applies it to the lock, and `step_count` does not wait.

**Test.** `tests/device/test_waits.py`: `test_calls_time_out_while_another_thread_waits_for_the_pool`.

**Cost.** None.
