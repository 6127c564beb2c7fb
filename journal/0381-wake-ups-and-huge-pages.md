# Wake-ups, huge pages and the CPU time of a step

**Problem.** At 640 steps/s, a real server's event loop took 0.39 cores and its front end 0.33. Every 0.05 cores is 1% of the capacity.

**Profile.** `experiments/front_end/measure_pool.py`, one server behind a lossy link. The front end spends 53% of its time in the interpreter, 15% in the kernel
and 10% in OpenSSL. Among its Python lines, only aiohttp's parser (9%) exceeds 4%. Allocating and freeing objects are among the largest native functions, which suggests
cache and TLB misses. No single change can therefore gain much.

Each pair ran at the same time, on a machine with a load average of 20 to 48 on 32 cores. Milliseconds for each step, before and after:

| Change | Measured | Pairs | Verdict |
|---|---|---|---|
| Huge pages for `malloc` (`glibc.malloc.hugetlb=1`) | Front end, `measure.py` | 0.40, 0.33; 0.39, 0.35 | **Kept.** Resident memory went from 252 to 260 MB, and from 219 to 323 MB. |
| The same, with Python's objects in `malloc` too | Front end | 0.40, 0.37; 0.39, 0.40 | Rejected |
| Huge pages in the server process | The stub's event loop | 0.066, 0.055; 0.065, 0.057 | Not set: it saves under 0.01 cores, and its memory at real size is unmeasured. |
| Above 85% of the capacity, a batch waits for the server's next message | Front end, `measure.py` | 0.42, 0.46; 0.42, 0.38; 0.45, 0.40 | Kept, but not established. It halves the reads and adds 30 ms (0380). |
| Peer messages are parsed in a callback, with one read for a tile and no timer for a send | Event loops of 3 servers at 60 steps/s | 8.4, 7.9; 9.3, 9.8 | Kept, with no measurable gain. It was not measured alone with 23 peers. |
| Sequence checks without NumPy records, and no timer for each request | Event loop of one overloaded server | 1.14, 1.05; 0.95, 0.92; and 1.22, 1.80 in the run that 0382 leaves unexplained | Kept, but not established. |

Validating labels without NumPy, and matching the usual `Prefer` header without a regular expression, address 3% of the front end's profile. They were not measured alone.
The storms of 0311 were not repeated with huge pages, which may keep more of the heap resident after one.

**Not built.** Writing control messages without their connection's task was estimated at under 0.01 cores. With 24 members, an owner has only two or three tiles,
and combining their messages would delay the first block's update (0310).
