# Fault tests on real processes

**Problem.** The simulation covers the round logic, but not sockets, etcd, threads, the engine or the device.
Tests of those must run without privileges, on 2 cores and on a busy machine.

## Design

| Choice | Alternatives |
|---|---|
| A launcher in `tests/` wraps the network, disk and etcd client, then runs the ordinary command. A file sets its faults and records each occurrence. | Network namespaces and `tc netem` need root, and the development kernel has no netem. TCP proxies need one for each ordered pair of servers. |
| Packet loss is real: a classic BPF socket filter drops 2% of incoming TCP packets, and the test checks the kernel's retransmission count. | Dropping whole requests is tested too, but does not exercise TCP. |
| A power loss restores each file as of its last sync. | SIGKILL keeps the page cache. etcd is only killed here; `journal/0072` has its true power loss. |
| Every test ends with deep verification. | Three of the injected bugs leave consistent records and pass the ordinary checks. |
| Tests wait on the commit record in etcd and on devices' acks. | Fixed sleeps fail on a busy machine. |

57 tests took 210 s with 6 workers on 24 shared cores, and 1,112 s on 2 shared cores, of which one test spent
180 s on the first bug below.

## Bugs found

None broke P1 to P5.

| Bug | How it showed |
|---|---|
| The history scrubber returned to the start only when it had reached the end, which under load keeps moving. Old records were never checked again. | The flipped-bit test passed twice by timing and then timed out on 2 cores. It now flips the bit twice. |
| A coordinator that stopped hearing its two peers evicted the one whose heartbeat expired first. It then won the tie in the two-member epoch but had nobody to continue with, so two healthy servers stayed down. | One run of the one-way partition test timed out after three had passed. A new test constructs that epoch directly, and fails without the fix: either member of two may now regroup with a joiner. |
| A member's backoff before rejoining was twice the length of its pause, although the pool had waited only 1 s for it. | After an 18 s pause on separate machines, it was still outside the pool 17 s later. |

**Wrong guess.** An ack before fsync was expected to be invisible until a power loss. The device's next
request carries a hash chain that the pool has not committed, so it is rejected as diverged at once.

## Overlapping random faults

`python -m benchmarks.faults.random_faults --minutes 8`, seeds 1 to 3, with 5 servers and a 3-member etcd: 489
faults, 355 epochs and 23,770 steps. Deep verification passed each time. Its faults end by themselves after
seconds, so it could not have found the stall above; only a test that requires progress *during* a fault can.

## A race in the power-loss test

The test delayed every server's next sync and waited until all were blocked. It timed out once with three of four
blocked: servers read their faults up to 50 ms apart, and the fourth had already synced the open round. All servers
now block at the same later version, on a round, history or snapshot file. A model that did not write the change
confirmed that the test was at fault and that the assertions are unchanged, and asked for the snapshot case. The old
test could by chance block servers on different kinds of file; now only the simulation mixes them.
