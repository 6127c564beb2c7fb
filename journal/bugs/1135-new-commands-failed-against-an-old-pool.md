# New operator commands failed obscurely against an old pool

**Found by.** An independent, model-labelled test of the upgrade.

**Symptom.** Against 0.1.0, `status`, `backup`, `export --pinned`, `limit-site` and `check-removal` ended in a traceback. Against 0.1.0 and 0.2.0,
`revoke` revoked only its first 10,000 ids, and then exited with 1 after a timeout.

**Cause.** The operator client assumed a pool of its own release. It let a decoding error escape, and retried an unknown request like an outage.

**Fix.** The client raises one error for both, which says to use the command of the pool's release. `revoke` revokes every id before it checks their
spelling. If the pool cannot check it, the command says so and succeeds, with null for `unseen_device_ids` and `unknown_device_ids`.

**Test.** `tests/upgrade/test_operator_commands.py`.

**Cost.** A status 404 without a rejection ends a command once each URL was tried.
