# One foreign certificate ended a device

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** A device with one URL exited when that address had another certificate for 3 s.

**Cause.** The error was final once every URL had given it.

**Fix.** It is final only for a device that has never reached its pool.

**Test.** `tests/device/test_waits.py`: `test_device_that_has_reached_its_pool_retries_through_a_foreign_certificate`.

**Cost.** None.
