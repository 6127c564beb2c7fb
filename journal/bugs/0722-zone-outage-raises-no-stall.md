# An outage of etcd and half of the servers raised no `stall`

**Found by.** An independent, model-labelled test of the fix in 0620.

**Symptom.** With etcd and two of four servers killed, nothing committed, and no server raised `stall`. Release 0.3.0 did.

**Cause.** A server that reached neither etcd nor most members suppressed the warning. It observes the same in a partition whose
other side commits, so no rule on one server is right in both cases.

**Fix.** The server raises `stall`, and its message says what it cannot reach. Prometheus has the missing information:
`SplittuneStalled` does not fire while the committed steps of any target have risen in the last minute.

**Tests.** `test_stall_is_reported_when_the_store_and_half_of_the_servers_are_down`. `test_partitioned_server_fires_the_stall_alert_only_if_the_others_commit_nothing`
runs the shipped rules on the metrics of both sides.

**Open.** The partition case of `test_server_without_peers_warns_of_a_stall_only_if_the_store_shows_one` requires no warning on the isolated
server itself. It gives that server the same observations as the outage does, so both cannot pass. It is expected to fail, since a missed stop is worse.

**Cost.** The alert fires 3 minutes after the last commit, which is 40 s later. An isolated server that devices keep asking shows the
qualified warning while the others commit.
