# A burst of scrapes or status requests stopped the rounds

**Found by.** An independent, model-labelled test of the front end.

**Symptom.** 150 concurrent scrapes of each server stopped acks for 17.6 s. A burst of `/status` with 4,097 sites gave a gap of 7.6 s.

**Cause.** Requests shared the collection, but each encoded it: the metrics on the threads that rounds use, and the status on the event
loop.

**Fix.** Concurrent requests share one encoding, which is sent in chunks. Metrics have their own thread. Monitors have their own limit in
the front end, so they cannot block an operator.

**Test.** `tests/server/api/test_shared_responses.py`. On real processes, the scrapes left a gap of 1.3 s, and changed no member. The status
requests left 1.7 s, against 3.5 s before, on a busy machine. A first run showed 44 s, because its client decoded all responses on the loop
that ran its devices.

**Cost.** A scrape that follows another waits up to 0.5 s.
