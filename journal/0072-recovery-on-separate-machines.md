# Faults and recovery on separate machines

**Problem.** Killing a process does not test fsync, and dropping messages in a process is not a partition.

**Set-up.** The reference model on 4 servers, each a virtual machine with 4 AMD EPYC cores, over a tunnelled
network that uses those cores. Three of them also ran etcd 3.4. Two more machines ran devices. A power loss
killed a machine's processes and discarded its unsynced writes. Each fault was injected once in a run.

| Run | Commit | Load | Faults | `splittune verify` |
|---|---|---|---|---|
| 1 | Before the fused kernels | 320 device processes, 120 steps/s: about twice the capacity | Power loss of the coordinator, of all servers with etcd, and of a device machine; two-way and one-way partitions; a pause | P1 to P5 pass: 18,448 steps, all 320 fronts |
| 2 | 8e3c67f | 160 device processes, 50 steps/s, 2% loss, 40 ms round trip | Power loss of the coordinator, and of all servers with etcd | Deep mode passes on a fifth machine: 3,387 steps in 87 s |
| 3 | 4690607 | The same, plus 130 steps/s of precomputed activations | Those in the table in `docs/guarantees.md` | No violation: 58,502 steps, 151 of 160 fronts |

Run 3 offered 180 steps/s. Under overload, the pool of run 2 acked 200 to 280 steps/s.

## Findings

- **Losing etcd's leader too misses the 3 s target.** A server's failure cost at most 2.1 s when etcd kept
  answering. The gap was 4.4 s in run 3's two-way partition, where the survivors' etcd requests timed out, and
  5.5 s at run 1's power loss of the coordinator. Both fit an election; the leader's identity was not recorded.
  Run etcd on its own machines.
- **etcd 3.4 needs `--pre-vote`.** In run 1, etcd reported "no leader" after both partitions healed, and acks
  stopped for up to 3.1 s. With the flag, run 3's longest gap after healing was 1.3 s.
- **90% of throughput needs spare capacity.** A 3 s window reached 90% within 3.8 to 7.2 s of each single
  failure, but three of four servers averaged only 76% to 96% over the outage.
- **A silent failure costs its own devices more than the pool.** They wait for their 5 s request timeout, and
  the slowest acks took 9 to 12 s from their due time.
- **Event logs are not synced.** The device machine's power loss removed about 80% of its ack rows. Its fronts
  still replayed from the pool's records, but the lost rows are no longer evidence for P1.
- **The gap can understate an outage.** After run 3's whole-pool power loss the longest gap was 10.6 s, but
  the new epoch began after 15.3 s. The acks in between can only have answered retries of committed steps.
- **One unexplained hang.** When a fleet was started again after run 3, one of 160 forked devices stayed in
  `getaddrinfo` for 14 minutes, and its shard waited for it. No request timeout covers name resolution.

## Not run

A machine was lost silently for 25 s, by cutting all its links, but none was destroyed under load. Permanent
loss of disks is covered only by `tests/faults/`.
