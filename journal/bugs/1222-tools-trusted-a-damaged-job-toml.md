# The operator's tools trusted a damaged `job.toml`

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** One flipped bit changed the learning rate in the operator's copy. `verify --deep` reported a violation of P1 for a correct pool, `backup`
saved a job that no restored server accepted, and a successor job inherited the value.

**Cause.** The file may be edited, so it has no checksum. Only servers compared its fixed settings with the pool's.

**Fix.** `backup`, `verify --url` and `prepare --previous-url` make the same comparison, with the values from a new operator request. The error names
the pool's value. A pool of an earlier release lacks the request, and is not asked.

**Test.** `test_commands_refuse_a_fixed_setting_that_differs_from_the_pools` in `tests/cli/test_damaged_job.py`.

**Cost.** Two requests. An operator who has edited a fixed setting only on the servers must repeat that in their own copy before the next backup.
