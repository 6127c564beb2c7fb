# A changed default stopped an upgrade

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** 0.2.0 had restored a job of 0.1.0. After the upgrade, every server exited with "job.toml gives training.average_power=7.0".

**Cause.** That job has no such key, so 0.2.0 stored its own default, which has changed since. The other changed defaults are fixed for that format.

**Fix.** The linear schedule of such a job keeps no average, so the servers neither store nor compare that setting for it.

**Test.** `test_linear_schedule_ignores_the_average_power_that_another_release_has_stored` in `tests/server/test_shared_settings.py`.

**Cost.** None.
