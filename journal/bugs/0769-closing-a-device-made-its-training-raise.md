# Closing a device made its training raise

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** A background `train` raised "the device is closed".

**Cause.** `run_step` checked its flags before it waited for the lock.

**Fix.** It checks them while it waits, and once it has the lock.

**Test.** `tests/device/test_waits.py`: `test_close_ends_training_that_waits_for_another_call`.

**Cost.** None.
