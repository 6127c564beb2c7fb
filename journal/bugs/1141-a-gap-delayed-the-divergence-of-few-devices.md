# A gap before the last point hid the divergence of few devices

**Found by.** A lead of an independent, model-labelled review of [1061](1061-a-history-gap-hid-a-divergence.md), and reproduced with chosen losses.

**Symptom.** With fewer than 16 devices, a history gap that ended within the last four points of the loss curve removed the `divergence` warning.

**Cause.** Those four points must agree. The curve omits a gap's points, so healthy ones from before it took their positions.

**Fix.** Only points within three strides of the last one count.

**Test.** `test_gap_just_before_the_last_point_does_not_hide_the_divergence_of_few_devices`.

**Cost.** Just after a gap, fewer points can raise the warning.
