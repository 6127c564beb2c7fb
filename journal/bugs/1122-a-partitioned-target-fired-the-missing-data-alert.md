# A partitioned target fired `SplittuneMissingData`

**Found by.** An independent, model-labelled test of a large pool with Prometheus.

**Symptom.** A server that lacked a full history segment lost its peers and etcd. It reported `missing_history`, and the critical alert fired while all three
holders ran.

**Cause.** Its survey reached no peer, and the rule took the maximum over the targets.

**Fix.** The alert does not fire while a target that sees a serving server has no such warning. The isolated server's message says what it cannot reach.
It keeps the warning, since a pool whose other servers are lost looks the same to it ([0722](0722-zone-outage-raises-no-stall.md)), and `backup` needs it then.

**Test.** `test_missing_data_alert_does_not_fire_if_a_serving_pool_has_the_data` and the test after it, in `tests/server/monitoring/test_collection.py`.

**Cost.** None.
