# Concurrent fetches over a slow link timed out

**Found by** reading, and reproduced in the simulation with one reply a second.

**Cause.** A server that catches up sends 32 requests at once, and each had a fixed timeout. Replies that waited behind the others
arrived too late, were discarded and were requested again.

**Fix.** A reply restarts the timeout of the other requests to that peer. Only replies to requests from within a request's first
timeout count, so a lost request still ends.

**Test.** `test_replies_that_queue_on_a_slow_link_do_not_time_out`. **Cost.** None in a round.
