# Relayed heartbeats, and joins that share an epoch

**Problem.** Every server sent every peer a heartbeat with all members' ids, 6.25 times a second. An idle server of 48 used 14% of a core, and pools of 64 and 96 did not form
([1302](1302-limits-of-members-and-devices.md)).

## Heartbeats

Membership, the copy count, routing and the checkpoints all read a table of every peer's state, so each server still needs all of it. Only the options were compared; one was built.

| Option | Verdict |
|---|---|
| Gossip to log N peers | News takes log N intervals of 160 ms, but a peer expires after five. |
| Rows and columns of a grid | 2 sqrt(N) messages, which doubles from 24 to 96. |
| Watch a few neighbours, and tell everybody of changes | Under load, each load report is a change. |
| Two relays that send the changes of all heartbeats (chosen) | Two messages each way for a server. A relay sends as many as every server did before. |

A digest groups the changes by field and value, so a set of ids that 96 servers share travels once. A heartbeat to a relay omits that set once a digest has shown that the relay has it.

A relay hides a failed link between two other servers. A peer therefore counts only after one direct heartbeat, and during rounds each server asks the peers that it awaits, and one more in turn.
The first version asked only the awaited ones: a member whose messages did not reach the coordinator was then omitted from every plan, and never evicted. A failed link now takes up to 0.16 s for each
member, plus the peer timeout, to be noticed. Pools of up to eight keep direct heartbeats.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A server without a fresh digest asks all peers | 96 servers on a saturated machine reached a load average of 490, and stayed there. Late relays caused more work than the old design. | At most 12 requests with each heartbeat. A peer that has not been asked does not expire. |
| The same, on 48 servers and 7 cores | 23 epochs in 100 s. A profile showed TLS handshakes: each server that was not serving fetched every server's report every 3 s, to keep their refusal counts. | It fetches those of six neighbours. The pool then formed in one epoch. |
| Relays chosen among the peers that are not overdue | Starved servers can choose different relays, whose tables are then incomplete. | A relay is replaced only when it expires. |
| Keepalive probes after 2 s | Four connections a peer: 20.5 kB/s for a server of 24, and 25.2 for one of 48. | After 10 s. |

## Epochs

An epoch admitted only the servers that had surveyed the history since the previous epoch, and the decision took O(N^3) steps with N joiners. It now uses set operations.
A join, and a pool's first epoch, wait while another server that appeared within 10 s is not ready, for 0.5 s for each further waiting server (at most 5 s), and until 2 s after the previous join. The limit is 30 s.
One returning server does not wait. Counting all arrivals of the last 30 s was tried, and delayed each join of a rolling restart by 5 s.

After a failure, the lowest survivor proposes the epoch, and the others follow eight at a time, since each proposal sends etcd two whole records.

## Results

`benchmarks/pool/member_scaling.py` with the tests' tiny job and default timeouts, on a machine that other work kept busy. Each row is one run.

| Servers; their cores | All serve after | Epochs | An idle server's CPU: mean; relay | Loopback bytes a server | etcd's CPU and bytes for each server |
|---|---|---|---|---|---|
| 24; 7 | 23 s | 1 | 4.7%; 8.6% | 16.1 kB/s | 0.7%; 2.8 kB/s |
| 48; 7 | 47 s | 1 | 5.2%; 12.4% | 16.7 kB/s | 0.6%; 0.7 kB/s |
| 96; 26, shared with other work | Not within 90 s | 5 | Not measured | | |

**The target for 96 servers is missed.** The last run had its first epoch after 75 s, evicted six late servers in three epochs, and had not readmitted all of them at 90 s.
When 24 servers joined 24 at 20 steps/s, they needed one epoch, and the longest gap between acks was 1.26 s. Their starts saturated the 7 cores, so only 21% of the steps were on time in the worst 10 s.

Five earlier runs of 96, and one of 64 on 7 cores, did not settle, and most went through 20 epochs or more. A part of the servers formed an epoch while the others still made their 380 TLS handshakes each. The evicted servers were mostly the relays, one after
another, since a relay needs more than an equal share of a saturated machine. A sixth of a server's time went to a table of all failed links, which is large while few are connected.
Now a group of more than 16 servers gets 0.6 s for each to connect completely, a server in it decides nothing until its own links work, and links are checked without that table.

**Left.** A relay's work still grows with the pool. Several pairs of relays, each for a part of the pool, would bound it. Every pair of servers still connects, since every round needs that.
