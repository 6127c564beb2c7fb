# `stall` was raised for a working pool, and missed real stops

**Found by** independent, model-labelled tests of the front end and of the contracts.

**Symptoms.** One server that was cut off from its peers fired the critical `SplittuneStalled` while the pool acked. During two real stops
with one device, no `stall` appeared.

**Cause.** Each server judged alone. Its timer ended only with a round in which it took part, and restarted after 10 s without a
request to that server, although the device had only moved to another.

**Fix.** The step count in the commit record also ends the timer. Servers report their periods of unanswered requests, and the status joins
those of all servers. A server that reaches neither etcd nor most members raises no `stall`.

**Tests.** The first two of `tests/server/monitoring/test_collection.py`.

**Cost.** The servers' internal report has a new version. The warning outlasts the last request by 20 s, instead of 10 to 20 s.
