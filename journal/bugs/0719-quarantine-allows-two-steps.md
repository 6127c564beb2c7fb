# A quarantined device got two steps at a time

**Found by.** An independent, model-labelled test of admission.

**Symptom.** After each wait of 10 minutes, it got two steps, 0.1 s apart.

**Cause.** The statistics include a round only after its acks, so the next grant was decided without that step.

**Fix.** While any device is a suspect, the check first adds the pending rounds.

**Test.** `test_step_counts_as_soon_as_it_is_acked`.

**Cost.** The statistics, about 2 ms for 7,000 steps, then precede a round's acks.
