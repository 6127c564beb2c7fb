# A candidate from the time of a warning replaced the good pin

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** In a test, a checkpoint that was saved during `divergence` was pinned once the warning had ended.

**Cause.** Warnings were checked only at the pin.

**Fix.** No candidate is saved during a blocking warning.

**Test.** `tests/server/test_automatic_pin.py`, `test_candidate_from_the_time_of_a_warning_is_never_pinned`.

**Cost.** After a warning ends, the pin advances one whole interval later.
