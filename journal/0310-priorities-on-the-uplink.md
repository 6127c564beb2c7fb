# Priorities on a server's uplink

**Problem.** The next round's forward pass waits for the first block's updates, and 0145 saw them arrive 30 to 130 ms after they
were sent. They shared a first-in, first-out queue with their owner's remaining gradients. The links of the measured machines carry
100 to 150 MB/s, so a round's 15 MB take longer than anything else on that path.

| Option | Verdict |
|---|---|
| A priority queue for each peer, with `TCP_NOTSENT_LOWAT` | Needed, but not enough. With 60,000-byte packets, the initial congestion windows of 23 peers hold 14 MB. A whole round then leaves the sockets at once, and waits in a queue below them. The last row of the first table shows this. |
| `SO_PRIORITY` or a queueing discipline | Not built. It orders sockets, not messages, and needs the operator's help on each machine and tunnel. |
| Send at a configured rate | Not built. The rate differs between machines and over time. |
| Limit the unacknowledged bytes of all bulk connections together, and grant turns by priority (**chosen**) | It needs no rate: acknowledgements return at the speed of the slowest queue. |

Bytes stop counting after 40 ms. So a dead or slow peer holds part of the window once, for at most that long, and a distant peer still
gets 75 MB/s. The kernel signals no acknowledgement, so the sender polls `SIOCOUTQ` every 4 ms while the window is full. A wait for a
turn counts as progress, so a round of 1.2 GB expires no message.

## The window

`experiments/exchange/time_priorities.py`: members in network namespaces behind 150 MB/s queues in both directions, 57 tiles, run 8 times
slower than real time (4 times with 8 members), on a busy machine, with a poll interval of 2 ms. Medians over members and 3 trials, in ms
until a member has the first block's updates; until it has all.

| Window | 24 members, 131 kB tiles | 24 members, 262 kB | 8 members, 131 kB |
|---|---|---|---|
| No priorities | 86; 116 | 157; 241 | 46; 93 |
| 1 MiB (another run) | 74; 143 | | |
| 2 MiB | 51; 142 | 133; 276 | 29; 95 |
| 3 MiB (**chosen**) | 56; 131 | 108; 269 | 38; 96 |
| 4 MiB | 61; 117 | 108; 258 | 47; 92 |
| Priorities for each peer, no window (another run) | 87; 114 | | |

**Wrong guess.** A smaller window was expected to be better for the first block. Below 2 MiB it is worse for both: all members
send the same tile to the same owner, and wait for that owner's downlink while their own uplinks idle.

On 8 real servers under overload, one run each with about 4% of noise:

| Variant | Steps/s |
|---|---|
| 3 MiB, with the hosts' default congestion control, BBR | 4,790 |
| 16 MiB | 4,674 |
| 3 MiB, with CUBIC on every socket (**kept** for peer sockets); the exchange was 15 ms shorter | 5,003 |
