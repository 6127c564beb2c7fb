# A lone device was paced behind a round-robin balancer

**Found by.** An independent, model-labelled test of the fix in [0912](0912-first-uploads-were-not-paced.md), which caused it.

**Symptom.** One device that trained without pauses behind `deploy/nginx.conf` got 1.5 steps/s from three servers.

**Cause.** A server measured a device's pause from its own last ack. That time included the device's steps on the other servers, so a
single paced round made every later one paced.

**Fix.** Every member applies every round, so a server now measures from the commit of the device's previous step, whoever acked it. The same
device gets 9.7 steps/s.

**Test.** `test_device_behind_a_round_robin_balancer_is_paced_only_if_it_pauses`.

**Cost.** One more read of the ledger for each upload.
