# First uploads and rare steps were not paced

**Found by.** An independent, model-labelled test of admission (0720).

**Symptom.** Light rounds are to start at least 0.63 s apart. They did not while every upload was a device's first, or below about two steps a
second.

**Cause.** A server paced only once it had seen a device pause, and only if waiting would probably add steps.

**Fix.** In both cases a round now waits for the rest of the period, but no longer. The first round with steps after a start never waits.

**Test.** `test_first_uploads_and_rare_steps_are_paced`.

`test_paced_devices_share_few_rounds` turned out to pass by its seed: it allows 49 rounds in 40 s, and 3 of 12 seeds took 50. A paced step now
waits 35 ms longer, which gives 47 or 48, and the test runs all 12 seeds.

**Cost.** Such a step waits up to 0.63 s.
