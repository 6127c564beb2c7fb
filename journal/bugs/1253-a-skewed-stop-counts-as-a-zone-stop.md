# A stop of all servers with a short skew counts as a zone's stop (open)

**Found by.** An independent, model-labelled test of planned stops.

**Symptom.** Five servers in two zones were signalled within 0.5 to 2 s. The zone that was signalled last then acked nothing until the other one started.

**Cause.** A leaving server does not wait its 3 s if fewer servers than the minimum stay.

**Fix.** None was tried. Nothing is lost.

**Test.** `test_stop_of_all_servers_within_two_seconds_is_no_stop_of_a_zone`, which is expected to fail.
