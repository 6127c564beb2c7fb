# Devices that had stopped hid a regression

**Found by.** An independent, model-labelled test of the fix in [0627](0627-warnings-on-honest-text.md), which caused it.

**Symptom.** A site's first-pass loss rose from 3 to 5 without a warning, if only one of its devices still trained, or two whose keys are
equal modulo 8. The automatic pin depends on that warning.

**Cause.** The mean without a group of devices decayed only with its own tokens. Once the other devices had stopped, it kept their loss under
an older model for ever.

**Fix.** These means cover only the tokens since the site's loss exceeded its best by 10%, and decay with all tokens of the site. One with
a weight below 256 tokens is ignored.

**Test.** `test_regression_is_reported_as_soon_as_the_last_active_devices_show_it` and the one after it. Two tests of 0627 required silence
although no device had a low loss any more, which is this bug. They now have a healthy device with a sixth of the tokens.

**Cost.** Other text on a site's only active device raises `regression` again, as in 0.3.0. The pool cannot distinguish it from a worse model,
and the message names both causes.
