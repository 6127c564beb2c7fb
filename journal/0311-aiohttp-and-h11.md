# aiohttp in the front end, and h11 under the client

**Problem.** The hand-written HTTP server (0150) lost the end of HTTP/1.0 downloads, refused absolute targets and long headers, lost
the body of a request with `Upgrade`, and broke pipelining. The client overrode a private method of `http.client`. 0150 had not
measured aiohttp in its own process with batching. The rule: keep hand-written code only if it gains 3% of a server, which is 0.18 cores
at 750 steps/s, or 0.24 ms a step.

## Measurements

`experiments/front_end/measure.py`: 750 steps/s of 35 kB against a stub pool, on a machine with a load average of 20 to 65 on 32
cores. The front end's CPU time in ms a step, for pairs that ran in turn or at the same time:

| Pair | Hand-written | aiohttp |
|---|---|---|
| 1 | 0.33 | 0.53 |
| 2 | 0.41 | 0.56 |
| 3 | 0.35 | 0.46 |
| 4, with starved clients: 652 and 489 steps/s | 0.36 | 0.63 |
| A saturated real server, at different commits | 0.80 | 0.90 |

The hand-written server gains 0.1 to 0.2 ms, or 1.3 to 2.5%, apart from the starved pair. It is deleted, and 0312 recovers some of that.
Forwarded requests use h11 toward the server, because aiohttp's client hides the `102` responses of slow operator requests.

`experiments/front_end/time_client.py`, three alternating runs: an upload with one heartbeat costs a device 0.16, 0.16 and 0.21 ms with
`http.client`, and 0.19, 0.22 and 0.23 ms with h11. A step costs it 16 ms, and the pool nothing, so h11 replaces it.

## Heartbeats through proxies

nginx 1.22 takes a `102` for the final response. With its default of HTTP/1.0 upstream a server must not send one, and then a device
that expects heartbeats abandons every step that takes over a second.

| Option | Verdict |
|---|---|
| An option of `serve` that turns heartbeats off | The default would stay broken. |
| Heartbeats inside a chunked body | nginx buffers it, the status would always be 200, and released devices cannot read it. |
| Send them only to a client that proves a direct connection | Released devices would lose their 1 s failover. |
| Send them unless the request shows a proxy (**chosen**) | HTTP/1.0 and forwarding headers show most. For the rest, a new client repeats its `Connection` header, which a proxy replaces, under another name. |

Without heartbeats, a grant announces an interval as long as the ack's timeout, so every released client does the right thing. One case
remains as it was: a released device behind a proxy that speaks HTTP/1.1 upstream and sets no forwarding header.

**Wrong guess.** The first version marked the preference itself, as `Prefer: processing; direct`. Servers of 0.2.0 compare that header
exactly, so they announced heartbeats and sent none, and new devices uploaded every slow step again.

## The leak

Ten storms of 8,000 connections grew the front end from 57 MB to 1.2 GB. Full garbage collections were rare by design, and `malloc` kept what
was freed inside its heap. The listener now collects and calls `malloc_trim` once as many connections have closed as are open, which costs a constant
time for each connection. The same storms now leave 164 MB after the first and 191 MB after the tenth, with a peak of 447 MB. What stays is
the bounded state of 80,000 distinct devices.

**Wrong guess.** One collection after the closes seemed enough, but 3 of 5 storms left over 400 MB. A burst of closes makes the timer due in the same
iteration of the event loop, before the handlers have ended. The collection now waits one more interval.
