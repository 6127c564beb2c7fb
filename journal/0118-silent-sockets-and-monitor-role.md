# What a client without full rights can cost or read

**Silent sockets.** Every accepted socket counted toward the connection limit and took a handshake token. At the limit
the listener evicted established connections: with a limit of 64, 70 silent sockets closed 20 of 20 clients.

| Option | Outcome |
|---|---|
| Evict silent sockets first, under one limit | Rejected unbuilt: near the limit, a real client is evicted between its connect and its first byte. |
| `TCP_DEFER_ACCEPT` | Rejected unbuilt: the kernel still delivers the socket once the period ends. |
| A separate limit and a 15 s timeout for sockets that are not yet readable | Chosen. 300 silent sockets close none of 20 clients, and start no handshake. |

A client that has closed its socket gets no handshake either; `POLLRDHUP` shows that behind an unread ClientHello.
A socket that sends one byte and stalls still takes a token, and counts toward the limit for up to 15 s.

**The monitor role.** Tokens already carry a role, so the read-only credential needs no new key or format, and
running servers accept a newly issued one. Routes name the role explicitly, and a new route is the operator's by
default. The device look-up was the one doubtful route: the dashboard needs it, but its last 20 acks are step history.
Polling it would yield every seed and scalar of a device, and thus its front. A monitor gets the summary without acks.
