# The event loop at a large pool's rate

**Problem.** With 56 servers at 20,000 steps/s, a mean server's event loop took 0.52 cores, and the latency of messages limited the pool ([1772](1772-pools-of-56-and-24.md)).

**Method.** `benchmarks/pool/event_loop.py`: real servers, transport, disks and etcd on 4 cores, with a sleeping engine, tiles of the reference model's sizes, and clocks that run 4 to 8 times slower.
Its caches are as cold as a real server's, but it has no compute threads and no tunnel.

**The suspect was wrong.** Work for all steps of the pool (the ledger, the statistics and the history) is 30 of a mean server's 311 ms a second with 56 servers. Messages take 110, and heartbeats and membership 45.
The mean also hid the coordinator, which spent a further 290 ms a second on the members' 800 proposals.
