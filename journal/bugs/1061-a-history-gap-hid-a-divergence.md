# A gap in the step history hid a divergence

**Found by.** A model-labelled reading of the code, and reproduced with chosen losses.

**Symptom.** With `missing_history`, a restarted server raised no `divergence` for a loss of 7.5 after an initial 6, and the automatic pin could advance.

**Cause.** The loss curve was read backward and ended at the first gap. Its oldest point then counted as the initial loss, although it could
be from after the divergence.

**Fix.** The curve omits only the points in a gap, and reads its two ends first. If the first point is missing, the baseline is the sites'
initial loss, which the ledger holds.

**Test.** `test_gap_in_the_step_history_does_not_change_the_divergence_warning`.

**Cost.** While a gap lasts, each status asks the peers for all its points, for at most 1.5 s.
