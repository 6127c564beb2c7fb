# An outage of etcd and half of the servers raised no `stall`

**Found by.** An independent, model-labelled test of the fix in 0620.

**Symptom.** With etcd and two of four servers killed, nothing committed, and no server raised `stall`. Release 0.3.0 did.

**Cause.** A server that reached neither etcd nor most members suppressed the warning. It observes the same in a partition whose
other side commits, so no rule on one server is right in both cases.

**Fix.** The server raises `stall`, and its message says what it cannot reach. Prometheus has the missing information:
`SplittuneStalled` does not fire while the committed steps of any target have risen in the last minute.

**Tests.** `test_stall_is_reported_when_the_store_and_half_of_the_servers_are_down`. The partition moved from a test of one server to
`deploy/prometheus/alerts.test.yml`.

**Cost.** The alert fires 3 minutes after the last commit, which is 40 s later. An isolated server that devices keep asking shows the
qualified warning while the others commit.
