# Leaving a server that is cut off

**Problem.** When 3 of 8 real servers lost their peers but not their devices, 87% of the steps in the worst 10 s were acked within 2 s, with a p99 of 4.8 s.
The target is 95% and 3 s. The majority continues after 0.8 s, so the rest of the delay was on the devices' path.

| Cause | Change |
|---|---|
| A server that stopped serving held new requests for 2 s, in case the whole pool was only replacing a member. | It holds them only while it reaches most members and those cannot serve either, as when etcd is down. |
| The device then slept for the retry-after, about 0.3 s. | The first two `unavailable` refusals in a row need no wait, if a server without a recent failure remains. More would make a storm of handshakes when the whole pool is down. |
| It chose among all other servers, two of which were also cut off. | The refusal names the servers that probably refuse too, and the device avoids those and its own failures for 30 s. |
| A lost SYN or a dead server cost a timeout of 0.25 s, a probe of four servers and then another connection. On a link with a longer round trip, every reconnection first failed. | Attempts race: another server is tried every 0.12 s, and the first to accept is used. There is no connect timeout to adapt. The peer transport shares this code. |
| Behind a load balancer, a refused device kept its connection, and so its server. | A failover always closes the connection. |
| Each change of members made every device request the server list within one step. | A former member stays in the list for 60 s. |

**Wrong guess.** The first list of unavailable servers held only members of the current epoch. A server that is cut off still reads etcd, so it learned within 0.1 s that the
others of its minority were no longer members, and named none. Many second attempts then failed. The list now also has the registered servers that are not members.

Not built: `TCP_USER_TIMEOUT` on uploads, which would notice a machine without power after 0.6 s instead of 1 s, but would fail on slow links. Refusing before the peer
timeout would gain about a point, but a paused event loop would then cause second uploads.

## Results

`benchmarks/device/failover.py`: 8 servers of the tests' tiny model with rounds of 0.3 s, and 400 devices behind 2% loss and a round trip of 40 ms. The machine had a load average of
43 to 88 on 32 cores, and a p99 of 1.3 to 1.9 s before any fault. Share within 2 s, and p99, over the 10 s around the fault; every run is listed. The rounds also differ between the columns.

| Fault | 0.2.0 | With the first list | Final |
|---|---|---|---|
| 3 servers lose their peers | 82.9%, 6.5 s; 31.3%, 29 s; 87.0%, 6.4 s | 93.2%, 2.8 s; 94.2%, 3.2 s | 97.4%, 2.4 s; 74.5%, 5.6 s; 96.2%, 2.9 s |
| 1 server stops and answers no packet | 94.8%, 2.9 s | | 99.7%, 1.7 s; 99.2%, 2.0 s |
| 1 server is killed | | | 99.6%, 1.7 s |

In the first final run, each of 40 late steps reached a serving server at its first retry. They were due between 0.65 s before the fault and 0.7 s after it. The run at 74.5%
had as few uploads a step as the others (1.12), so its devices moved and the pool was slow; it kept no logs, and the cause is not known. The devices of a silent server left
0.9 to 1.2 s after it stopped. A device's first step, with its connection and `begin`, took at most 1.6 s in the runs of the table. One run of `--fault slow` ended before its fault,
because its devices took over 14 s to start at a load average of 100.
