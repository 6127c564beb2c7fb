# `export` read an abandoned pool

**Found.** An independent, model-labelled test. After a restore with 0.3.0, which retired nothing, one old server made `export` save the old pool's model.

**Cause.** Only `backup` and `check-removal` compared the histories of their URLs.

**Fix.** `export` and `prepare --previous-url` do too. A server also refuses the latest checkpoint while a rollback's stop is only pending.

**Test.** `test_backup_refuses_a_damaged_job_and_servers_of_two_histories` in `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** Up to 2 s for a silent `--url`.
