# The example client stayed on an unavailable server

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** Behind a TCP balancer it had no ack in 45 s.

**Cause.** It reconnected only if the URL changed.

**Fix.** A failover always closes the connection.

**Test.** `tests/examples/test_typescript_client.py`: `test_client_with_one_url_reconnects_after_unavailable`.

**Cost.** None.
