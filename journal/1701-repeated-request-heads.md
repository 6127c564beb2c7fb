# Repeated request heads

**Problem.** The front end took 0.85 ms of a step's 9 (1433), against a roofline of 0.1 ms (0150). In `perf`, 55% of it was the interpreter, its allocator and aiohttp: each request
has a task, a request, a stream, a response, a writer and a timer, and finds cold caches. 0311 had deleted a hand-written HTTP server, which was faster but got several rare requests wrong.

**Design.** A device sends the same head with every step, apart from Content-Length. aiohttp still parses the first, and the router authenticates it. The connection then remembers those
bytes, and answers an equal head itself. It has no rule for any header. Whatever is unusual goes to aiohttp, with the bytes received so far: another head, a body that is too large, over a shared budget
or still incomplete after a heartbeat interval, and pipelined bytes. If a read ever ends elsewhere than both expect, the connection uses only aiohttp from then on.

`experiments/front_end/measure.py --rate 625`, with uploads of 51 kB in three parts. The two variants of a pair ran at the same time on one core each, and swapped cores. The load average was about 70 on 32 cores.

| Change | Front end's ms a step, before and after | Verdict |
|---|---|---|
| Repeated heads | 0.80, 0.49; 0.79, 0.48; 0.74, 0.46 | **Kept** |
| The same, before the benchmark had priority over other programs | 0.63, 0.72; 0.69, 0.43; 0.68, 0.56 | Its clients were starved, so most requests were first ones |
| On top of it, hashing and encoding each upload as soon as it is decrypted, with one frame for each message on the link | 0.49, 0.52; 0.51, 0.51; 0.34, 0.34 | Rejected |

What remains is flat: the kernel 25%, OpenSSL 20% (half of it SHA-256, which the protocol requires), copies 9%, and the interpreter 32%.

**Not built.** Shared memory in place of the link's socket would save about 0.05 ms in both processes, by the profile. A hash table of sessions would save 0.02 ms with a million devices, and less with 60,000.
In the server's event loop, all work for a step's request takes about 0.1 ms; the rest of its 0.31 cores is the rounds' exchange.

**Wrong guess.** A request that was handed to aiohttp midway first had an empty placeholder as its head, so the router registered that. Later bytes on the same connection with only a Content-Length line then
counted as that device's. The request now keeps its own head.

**Cost.** `repeated_requests.py` reads three private attributes of aiohttp's `RequestHandler`, and overrides its idle check. Its tests cover each.
