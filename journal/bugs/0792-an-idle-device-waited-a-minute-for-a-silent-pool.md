# An idle device waited a minute for a silent pool

**Found by.** An independent, model-labelled review of the device's fixes.

**Symptom.** `--steps 10` exited after 66 s instead of 6. The fix of 0767 caused this.

**Cause.** Each attempt of the poll tripled the timeout of the next.

**Fix.** An attempt has the minimum timeout, and the poll ends after twice that.

**Test.** `tests/device/test_idle.py`: `test_idle_device_gives_up_on_a_silent_pool_after_two_timeouts`.

**Cost.** None.
