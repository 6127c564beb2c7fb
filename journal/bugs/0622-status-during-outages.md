# The status and the dashboard said false things during outages

**Found by** an independent, model-labelled test in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| 0 tokens, devices and revocations beside the true step count | Totals came from a ledger that was empty or old. | They are `null` unless the ledger has the committed version. |
| A server that had never joined was blamed for a killed member. | Absent servers were ranked by the last epoch that they saw. | They are ranked by their last epoch as a member. A running non-member displaces none. |
| That server's own page was green. | It showed a peer's status, and the peer could not reach it. | It adds its own row and warning. |
| After a server stopped, sites showed a tenth of their rates. | Rates came from the acks of the servers that answered. | The pool's rate is divided by the sites' shares in the ledger. |
| A healthy server's page reported no answer while another was paused. | A request waited 1.5 s for another client's collection, and again for its own. | Collections overlap, at the same minimum interval. |
| An outage advised `shrink --server-count 1`. | The advice ignored the pool's state. | It is given only while the pool serves and no data is missing. |
| A proxy's 502 showed a JSON error, and a refused token no reason. | The page parsed every body, and reloaded on a 401. | It shows the HTTP status, and keeps the reason across the reload. |

**Left.** Before a server has read the pool's record, the JSON document has 0 for `epoch`, `version` and `step_count`, with an empty `pool_id`. Programs
poll those during every start, so they stay integers. The terminal, the page and the metrics omit them.

**Tests.** `tests/server/api/test_dashboard_outages.py`, on SQLite and on etcd, and `tests/server/monitoring/test_collection.py`. The fifth row is tested only
in virtual time, since a browser test of it would assert a duration.

**Cost.** Five totals can be `null`. A server keeps 13 samples of the sites' step counts.
