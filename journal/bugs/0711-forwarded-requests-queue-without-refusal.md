# Forwarded requests queued without a refusal

**Found by.** An independent, model-labelled test of the front end.

**Symptom.** Of 3,000 history requests within 5 s, about 2,800 had no response within the client's timeout.

**Cause.** They waited for a lock without a limit. Each release was a timer, which the batched event loop delayed, so the rate also fell
from 500 to under 230 a second.

**Fix.** Each request gets a start time on arrival. Each class of clients has a limit on requests in progress, beyond which they are refused
as `overloaded`.

**Test.** `tests/server/frontend/test_forwarding.py`. With 3,000 connected devices, no request waits 5 s and the maximum is 0.6 s, against
2,333 and 10.2 s before. If the one client process also makes all handshakes in those 5 s, 155 to 658 were late on a busy machine. Its own
event loop stalled for 5 s in the run that measured it. [1200](1200-late-client-hellos-blocked-the-front-end.md) removes the server's share of that delay.

**Cost.** Not measured.
