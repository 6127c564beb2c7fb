# Stalls on one member

**Problem.** A round waits for all 24 members, so a pause on any of them is a pause of the pool (0185). We looked for work that
grows with the sessions, the pool's rate or the run time. All runs were on a busy 32-core virtual machine.

## Work that every member does for all steps

`python -m benchmarks.round_stalls`: 6,000 steps a round among 130,000 sessions, on a real disk. Milliseconds, median and maximum,
over 2,000 rounds before and 600 after. On a server the caches are colder.

| Phase | Before | After |
|---|---|---|
| Digest | 0.6, 2.6 | 0.3, 0.5 |
| Plan | 8.0, 13 | 2.5, 5.7 |
| Apply | 9.8, 57 | 3.9, 55 |
| Build 250 acks | 3.7, 7.0 | 3.0, 5.3 |
| Write the round; write the history | 4.1, 15; 3.4, 13 | Unchanged |
| Export the ledger; write a snapshot | 1.5, 8; 40, 111 | Unchanged. The write overlaps the computation. |

**Wrong guess.** The digest was the suspect, and took 0.6 ms. The time went into dict lookups, each with several cache misses. A
sorted key array, searched with sorted keys, replaced the dict. The digest is now a sum of row checksums anyway. It rereads 4,096
rows a round, because a purely incremental one would miss a flipped bit in an idle row. No stored digest is ever recomputed,
so no format changed. The history, its scrubbing and the log's truncation caused no stall. We did not trace the maximum of Apply.

## Garbage collection

One server with the tiny model, at 600 steps/s from devices that come and go, for 70 s.

| Thresholds | Collections of over 8 ms | Garbage found |
|---|---|---|
| 700, 10, 100 | 15 young ones of up to 20 ms, and a full one of 45 ms | None |
| 30,000, 1, 1 | One of 62 ms, early in the run | 112 objects |

The steps in flight alone crossed the old threshold. Admission's 100,000 device states would add 63 ms to a full collection; the
collector no longer tracks them. Predictions, backups, pins, an overload and a killed peer left no cycle that holds a large buffer.
A round that raises an exception can, so a full collection follows within 10 s of an abort.

## Cold start

The first use of a page costs up to 40 µs on these machines, and a full round touches over 1 GB. A new server also started with rounds of
32 steps. The pool fell seconds behind, and then drained that with its spare tenth. More faults were due in the first full
rounds after a stall. A server on etcd now computes full rounds of random steps before it joins. On 4 cores, that moved 3.5 s of system time
before readiness, and the start took 6.4 s instead of 3.7. Its first rounds were on time at 220 steps/s; there is no run without it at
that rate. Servers on a metadata file skip it, because they share one machine.

Fixed `malloc` trim and mmap thresholds gained nothing: steady rounds fault under 10 pages either way, and a snapshot about 4,000.

## Spurious timeouts

Devices left healthy servers after "1 s of silence", in bursts, and at rates that differed elevenfold between load machines. The
cause was on the device. If a thread is not scheduled before its deadline, `ssl` reports a timeout without polling the socket. With 60
threads that contend for the GIL, and data every 40 ms, three runs had 20 to 45 timeouts; with one more poll, none.

`job` also had a silence limit but no heartbeats, although it waits for etcd.

## Reads

A server now returns at most 25,000 history acks a second, shared by all readers. A copy of the weights is ordered by the trainer
instead of holding the replica lock, so acks do not wait for it. Neither gain was measured on a pool.
