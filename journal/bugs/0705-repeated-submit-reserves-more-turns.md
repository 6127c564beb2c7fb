# A repeated `submit` reserved another turn each time

**Found by.** An independent, model-labelled reading of the code.

**Symptom.** A device that repeated a refused upload moved every other device's reservation further ahead.

**Cause.** Only `begin` checked the device's last retry-after.

**Fix.** `reserve_slot` returns the remaining time of that retry-after.

**Test.** `test_repeated_submit_keeps_one_reservation`.

**Cost.** None.
