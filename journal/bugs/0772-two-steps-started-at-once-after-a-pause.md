# Two steps started at once after a pause

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** With an interval of 8 s, the first two uploads were 0.05 s apart.

**Cause.** The interval was counted from before the pause.

**Fix.** It counts from the start of the step's last attempt.

**Test.** `tests/device/test_waits.py`: `test_interval_counts_from_the_end_of_a_pause`.

**Cost.** None.
