# A server without a measured speed got no steps

**Symptom.** `test_server_with_all_the_demand_redirects_to_a_peer_that_accepts_its_ticket` saw no redirect for 120 s, in one of three full runs.

**Cause.** The servers of a local pool do not warm up, so each reports an assumed speed until it computes. With the tests' tiny model that was 5,851 tokens/s, against 1,000,000 for the
server with all the demand. Its share (1680) was therefore 99%. A redirect needs an excess of 16 steps, which it reached only in a fast run, and the others never got a step to measure.

**Fix.** A report says whether its speed is assumed. Such a server counts as at least as fast as the slowest measured one. The process test is unchanged.
