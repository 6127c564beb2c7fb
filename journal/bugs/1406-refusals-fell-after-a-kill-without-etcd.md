# A site's refusals fell after a kill while etcd was down

**Symptom.** A site's total went from 87 to 48. The manual allowed the loss of 3 s.

**Cause.** The total adds each server's report, or else its record in etcd. During an outage every request is refused and no count is stored, so a
killed server lost those of the whole outage. A server that started during the outage reported only its own run, which the stored count then hid.

| Option | Verdict |
|---|---|
| Count refusals in the ledger | No round commits during an outage. |
| Write the counts to the server's disk | The total still falls while that server is down. |
| Send them in heartbeats | 200 sites in 6 messages a second to every peer. |
| Remember the last report of each peer | Alone, it covers only a server whose status somebody requests. |
| That, with polls while a server is not serving | Chosen. The others were not built. |

**Fix.** A server that is not serving fetches the reports every 3 s. It keeps the last counts of a peer that stops answering, passes them on in
its own report, and raises the peer's record once etcd answers. A starting server reads the reports before its record, so it misses neither. A report
says whether it includes earlier runs; if not, it is added to the stored count.

**Test.** `test_refusals_of_a_site_survive_a_kill_while_etcd_is_down` in `tests/server/monitoring/test_status.py`. Without the fix, 10 refusals became 0.

**Cost.** During an outage, each server builds a report for each peer every 3 s. At the manual's 3 ms a report, that is about 2% of a core in a pool of 24,
which is then idle. If all servers stop during one outage, its refusals are lost.
