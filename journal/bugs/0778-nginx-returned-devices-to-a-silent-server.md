# nginx returned devices to a silent server

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** Three of nine devices had no ack for 55 s or more.

**Cause.** A cached connection skips the connect timeout, which is the only way in which nginx notices silence.

**Fix.** Idle connections to servers expire after 3 s, before a device's retry.

**Test.** `tests/server/test_balancer_failover.py`: `test_retry_after_a_timeout_finds_no_idle_connection`.

**Cost.** More handshakes under a light load.
