# nginx preferred an unavailable server

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** 92% of the requests went to the one server that refused them, and 7 of 20 steps a second were acked.

**Cause.** With `least_conn`, a server that refuses at once has the fewest connections.

**Fix.** Round robin. Counting a 503 as a failure was rejected, because a paused job would then mark every server as failed.

**Test.** `tests/server/test_balancer_failover.py`: `test_unavailable_server_does_not_attract_the_requests`.

**Cost.** nginx no longer favours a faster server.
