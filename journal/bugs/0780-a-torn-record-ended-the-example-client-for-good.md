# A torn record ended the example client for good

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** With zeros in its last record, every start failed as `diverged`.

**Cause.** Only the log's length was checked.

**Fix.** A record with a wrong seed or a zero scalar ends the log, and `history` restores the rest.

**Test.** `tests/examples/test_typescript_client.py`: `test_torn_log_is_restored`.

**Cost.** None.
