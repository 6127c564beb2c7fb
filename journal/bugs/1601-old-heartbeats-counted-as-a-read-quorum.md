# A server without a quorum answered reads

**Symptom.** In one full test run, `backup` succeeded from the only running server of three, without `--from-survivor`.

**First cause.** The [quorum](1361-a-forgotten-server-answered-reads.md) counted each member whose heartbeat had *arrived* within the peer timeout. That is a lease, and a weak one: a
paused server reads its buffered heartbeats when it resumes. In the simulation, a server answered 60 s after its peers had lost power, which is enough for a restore elsewhere.

**Second cause.** The test failed again with that fixed. The survivor had noticed one death before the other, and had started an epoch with the second dead server. That epoch never
committed, but it had two members, and the survivor was half of them. This is probably what happened in the first failure too.

**Fix.** Unless all members answer, a read also needs half of the members of the last commit. Only answers count, to a ping that was sent after the read began. A ping is a request for the manifest of version 0, which the receiver answers
without its request queue or its disk. Concurrent reads share a ping, and a server sends at most 50 a second.

| Option | Outcome |
|---|---|
| Let the test wait for the peer timeout | It hides the paused server. |
| Count answers to pings sent within the peer timeout | Still a lease. The monotonic clock stops while a machine is suspended. |
| Wait for the next commit | It adds a round to each predicted token, and a pool that cannot commit must still be backed up. |
| A ping after the read began (chosen) | One round trip. |

**Cost.** One round trip between servers for each read, and under load up to 20 ms of waiting for the shared ping. Steps send none, unless they are to be rejected.

**Tests.** `tests/simulation/lineage/test_read_quorum.py`. The simulated network delivers pings at once, unless the link is cut. With random delays they changed every seed's schedule. About 750 simulated tests then
still passed, but one that expects a demotion within ten rounds did not.

## The warning about etcd's alarm

`test_full_etcd_is_named_and_a_server_without_etcd_reports_the_state_of_the_pool` had failed once too, and was changed to wait until all servers name the alarm. Polling the status through
eight alarms confirmed the cause, which is in the test. The pool is `unavailable` as soon as one server stops, and the others name the alarm up to 0.3 s later. In four alarms, the status had
a second `server_down` warning with another cause, and the test's dictionary kept only that one. In three, it briefly had none.
