# A change of job exceeded a device's address space

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** A capped device that followed a successor job ended in `MemoryError`.

**Cause.** Besides the mappings of 0752, the new runtime was loaded while the old runtime and front still existed.

**Fix.** The device closes the old session and collects it before it loads the new bundle.

**Test.** `tests/device/test_damaged_bundle.py`: `test_old_runtime_is_freed_before_that_of_a_new_job_is_loaded`.

**Cost.** None.
