# A device with easier notes hid a regression

**Found by.** An independent, model-labelled review of [1060](1060-stopped-devices-hid-a-regression.md).

**Symptom.** The first-pass losses of a site's two devices rose from 3.7 and 1.65 to 5.0 and 2.9, without a warning. Release 0.3.0 warned, and the
automatic pin depends on that.

**Cause.** The loss without one group of devices was compared with the best loss of the whole site.

**Fix.** Each of the 8 means has its own minimum, which is taken only outside the site's rises. The lower of it and the site's is the baseline, and the
status has it as `trimmed_best_loss`. A mean without a minimum refutes no rise.

**Test.** `test_device_with_easier_notes_is_compared_with_its_own_best` and the test after it, in `tests/server/monitoring/test_training_warnings.py`. The two before
them check every round with one device of other text, and the limit of 256 tokens.

**Cost.** Other text on one device raises the warning, as in 0.3.0, if the other devices had fewer than 4,096 first-pass tokens before.
