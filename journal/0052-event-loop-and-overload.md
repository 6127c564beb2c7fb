# HTTPS on the round protocol's event loop

**Problem.** One event loop serves TLS, HTTP and the round protocol. Must HTTPS leave the process, and does
goodput stay at 90% under overload?

Unless stated, one server of 8 AMD EPYC cores ran the reference model, with the load on a second virtual
machine. Its capacity drifted between 155 and 288 steps/s within minutes, so differences under 15% are noise.

## Cost of a request

The loop takes 0.65 to 1 ms of CPU per request beside busy compute threads: half a core at 300 steps/s. The
profile is flat over aiohttp, TLS and the handlers; cold caches are the suspected cause.
`benchmarks/server_overhead.py` adds 300 uploads a second that need no compute:

| Extra uploads go to | Compute tokens/s, four alternated runs | Steps/s |
|---|---|---|
| nowhere | 8,399, 9,226, 11,694, 12,787 | 155, 223, 210, 288 |
| the same process | 7,805, 8,291, 10,247, 11,120 | 116, 125, 186, 251 |
| another process on the same cores | 7,035, 8,979, 10,655, 11,330 | 115, 224, 239, 277 |

A separate process does not speed up compute. It did raise goodput in three of four runs, at this doubled
request rate: on a saturated loop each of a round's many wake-ups waits behind requests.

**Decision.** HTTPS stays in the process, and the load on the loop is limited instead. Moving it out is the
next step if storms or higher rates matter.

## Goodput as a share of capacity (`benchmarks/pool/overload.py`)

| Version | Twice capacity, while connecting | Storm of 2,500 |
|---|---|---|
| One `sock_accept` per connection | 53%; some devices got no step | 79%; most got no step |
| Batched accepts, 200 handshakes a second | 85%, 86% | 43%, 38% |
| 40 to 500 handshakes a second by loop load, newest first | 79%, 89% | 69%, 66% |

The compute scheduler changed between the first two rows, and the third used longer runs. At 200 handshakes a
second the loop used 0.9 of a core and rounds took 2.5 s instead of 0.7. Spaced retries and longer overloaded
rounds (journal/0051) came last, and were measured only together, on a busy machine: see `docs/overload.md`.
The price of pacing is that a saturated server admits only 40 connections a second.

Holding a round's replies until the next round computes, caching verified tokens and rarer full collections
(50 to 130 ms each) were not measured separately. A 0.5 ms switch interval gave 90 and 117 steps/s against 74
and 109 at 5 ms, when the compute threads still needed the GIL.

**Wrong guesses.** The GIL was expected to slow compute; the loop's latency mattered more. A refusal was
assumed to be nearly free; it costs as much as any request. The first flooder scenario measured nothing,
because the flooder never got a connection.
