# A site's limit went to the server that restarted last

**Found by.** An independent, model-labelled test of the front end.

**Symptom.** With a limit of 5 steps/s, three servers acked 0, 0 and 300 of the site's steps in 60 s.

**Cause.** All servers debit the same grants from their own buckets, which preserves any difference. The server with the fullest bucket then
makes every grant.

**Fix.** Load reports carry the buckets' levels, and each server moves its own towards the mean with a time constant of 2 s. That keeps
their sum, and so the limit. Taking the maximum instead would count a grant both in a level and in a debit.

**Test.** `tests/server/admission/test_rate_limits.py`. On real processes, the servers acked 108, 100 and 98.

**Cost.** One more number for each limited site in a heartbeat.
