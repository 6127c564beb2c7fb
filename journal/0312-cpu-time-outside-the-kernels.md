# CPU time outside the kernels

**Problem.** Whatever a server's other threads use is taken from its compute threads: 0.06 cores are 1% of the pool's capacity. A saturated real
server at 560 steps/s, just after 0311, spent its 8 cores as follows.

| Compiled kernels | Idle | Kernel time of the Python processes | Interpreter | The network's tunnel | Other libraries |
|---|---|---|---|---|---|
| 61.7% | 14.5% | 7.0% | 6.4% | 6.2% | 3.1% |

Its front end took 0.50 cores, or 0.9 ms a step, and the round's event loop 0.38 cores. The same front end takes 0.35 ms on the development machine,
and the roofline of 0150 is 0.08 ms. No function has over 13% of its profile. The difference between the machines is probably cold caches,
since each wake-up follows a compute thread.

## The front end

With all changes below, the real front end takes **0.58 ms** a step while acks are on time, and **0.85 ms** when saturated. A saturated server
also answers `begin` (15% of the interpreter's time) and sends more heartbeats (12%).

The single changes were measured with `experiments/front_end/measure.py`, each beside the unchanged code, on a machine with a load average of up to 70.
Its noise is about a quarter, so only the first row is established. Milliseconds a step, before and after, for each pair:

| Change | Pairs | Why it should help |
|---|---|---|
| TLS in aiofastnet instead of uvloop | 0.53, 0.52; 0.56, 0.49; 0.44, 0.41; 0.46, 0.38; 0.37, 0.32 | uvloop allocates 256 KiB for each TLS record and copies through two buffers. With 1,950 connections the process also has about a fifth less memory. |
| Garbage collection after 200,000 objects instead of 5,000 | 0.52, 0.38; 0.49, 0.38 | Each round's waiting requests started collections, which were 5% of the profile. |
| Batches of 25 ms instead of 10 (20 ms is **kept**) | 0.52, 0.52; 0.49, 0.39 | Warmer caches, and half as many messages wake the round's event loop. It adds 10 ms to a step's latency, above 150 requests a second. |
| A heartbeat every 0.6 s instead of 0.4 | 0.44, 0.38; 0.49, 0.49 | Each is a write and two packets. Devices now allow 1.75 intervals, so they still leave after about 1 s. |
| `malloc` keeps freed memory, in both processes | 0.44, 0.41; 0.49, 0.54 | The round loop's page faults fell from 3.7 to 1.1 a step in one pair. |
| Clients cork an upload | Not measured | Its TLS records leave in full packets, and arrive in one read. |
| aiofastnet with 16 KiB read buffers (rejected) | 0.37, 0.47; 0.63, 0.46 | It saves a further fifth of the memory, but needs three reads for an upload. |

**Wrong guess.** Page faults and zeroing were 3.2% of the real server, and `malloc` was blamed. With its thresholds raised, 8 real servers acked 4,772 steps/s
against 4,790, with the same kernel time. The pages are probably those of the log's files and of sockets. The setting stays because it removes the faults that remain
in the process: the round's event loop had none in a pool of 4.

aiofastnet 1.2 logs a client that leaves during its handshake, in a form that breaks `logging`. A fault test found it, and the listener now ignores that report.

## The peer transport

In a pool of 4 with the reference model, the transport was about 45% of the round loop's time. Two thirds of that are encryption, `send` and `recv`, which follow
the bytes. A connection now sets `SO_RCVLOWAT`, so that a tile wakes the loop twice instead of once for each packet; that was not measured alone. Encrypting a
broadcast once, and sharing one buffer between connections, were each estimated at under 0.02 cores and not built.

## The load generator

It ran the production client in one thread for each device, and three machines of 8 cores were 70% busy at 5,000 steps/s. 1,000 devices at 350 steps/s with the tests' tiny
model, two variants at a time against one server:

| Variant | CPU time a step, ms | p99 latency that it reported, s |
|---|---|---|
| Threads, 2 processes | 1.2 | 1.96 |
| gevent's greenlets, 2 processes | 0.8 | 1.54 |
| Greenlets, 1 process | 0.9; 1.0 | 1.02; 1.07 |
| The same in batches of 10 ms (**chosen**) | 0.8; 0.8, and 0.7 alone | 1.00; 0.79, and 1.04 alone |

The first two rows ran together, and so did the last two. A separate asyncio client might take half of that, but would be a second copy of the retry and failover policy, and would no longer
test the real one. Device processes are unchanged: 60% of their 16 ms is the forward passes, and under 2% is HTTP.
