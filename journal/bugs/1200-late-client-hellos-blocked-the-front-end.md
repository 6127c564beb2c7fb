# Late ClientHellos blocked the front end

**Found by.** The script of [0711](0711-forwarded-requests-queue-without-refusal.md), which still showed late requests after that fix.

**Symptom.** While 3,000 devices connected within 5 s, requests spent up to 6.9 s in the front end's handler, without an answer or a refusal.

**Cause.** The listener accepted 32 connections in each iteration of its event loop, in order to limit the handshakes. But a connection costs
nothing until its ClientHello arrives. It accepted 1,400 silent ones within a second, and their key exchanges then ran together.
Each took 5 ms, since the script's client prefers P-384 on the test machine ([0152](../0152-handshakes-and-storms.md)).

**Fix.** A handshake starts once its socket is readable, and at most 64 start in two iterations.

**Test.** `test_late_client_hellos_are_spread_over_iterations_of_the_event_loop`.

The rest of the delay is the script's. Its one process needs 12 to 18 s of CPU time, mostly for its own key exchanges, and its event loop stalls for up
to 5.5 s. So we also took each response's arrival time from the client's socket (`TCP_INFO`). Six runs each with the script's load, of which the first two
columns alternated:

| | Before | `TCP_DEFER_ACCEPT` | The fix |
|---|---|---|---|
| The slowest response, until its arrival | 2.8 to 5.9 s | 1.2 to 1.9 s | 1.0 to 1.6 s |
| Responses that arrived after 5 s | 0 to 245 | 0 | 0 |
| Responses that the script read after 5 s; it fails above 300 | 157 to 1,038 | 0 to 643 | 0, with maxima of 3.6 to 4.7 s |

The unchanged script can therefore still fail on a busier machine. With the Python client's TLS context, which offers P-256, it read every response within
0.7 s in two runs after the fix.

**What failed.** The first fix was `TCP_DEFER_ACCEPT`. An independent, model-labelled review showed that silent sockets then stay in the kernel's SYN
queue, where the listener cannot evict them. Without SYN cookies, 6,000 of them blocked new connections for 14 s. Its script now passes.

**Cost.** A handshake starts a few iterations later. Connections still wait in the backlog while key exchanges fill the front end's core, and a
client that sends its ClientHello in parts evades the limit.
