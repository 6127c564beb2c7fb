# A pool that a stopped zone had paused fired no critical alert

**Found by.** A model-labelled review of [0881](0881-stopped-zone-leaves-one-zone.md), and reproduced on five servers.

**Symptom.** The pool refused every step until an operator acted, but reported only `server_down` and `low_copy_count`, whose alerts are warnings. The summary
of the second would read "too few copies: 3".

**Cause.** The status treated that state like an operator's pause, and counted no refused request towards a stall.

**Fix.** Those requests count, so `stall` and `SplittuneStalled` follow their documented condition. An operator's pause still suppresses both. The summary names
the zone's stop too. The first version also counted the requests of a paused site or job, as an independent, model-labelled test found
(`test_request_counts_only_if_no_operator_has_paused_it`).

**Tests.** `test_refused_devices_raise_a_stall_until_the_second_zone_returns` and `test_stopped_zone_raises_a_stall_unless_an_operator_has_paused_the_job`.

**Cost.** A restart of a whole zone that takes over 3 minutes fires the alert, unless the job is paused first.
