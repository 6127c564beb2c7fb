# An independent check of the promises

**Problem.** `splittune verify` and the fault tests share the package's client, hashes and engine, so one mistake
could be in both the product and its check. This check was made by a language model that wrote none of the package.
No person has reviewed it.

**Method.** `tests/promise_audit/run.sh DIRECTORY 9 REFERENCE_JOB` runs five pools, each on a 3-member etcd
with one network namespace per server: four with 5 servers and the tiny model in float32, and one with 3 servers and
the reference model in bfloat16. The client is written from `docs/protocol.md`. It duplicates uploads across servers,
also with other notes, abandons, delays and replays them, sends NaNs, has clones and loses its state. Two
`splittune device` processes per pool are killed repeatedly. Every server's version and checkpoint are read
throughout. The checker has its own transformer and optimizer on PyTorch autograd; their formulas come from the source.

**Result** on commit `aab9831`, on one shared 32-core machine: 78,192 requests, 11,584 steps, no violation.
`splittune verify` passed on all five pools.

| Promise | Evidence |
|---|---|
| P1: acks are durable and unique | 20,001 acks equal the final history, which has no gap or repetition. |
| P1: each gradient is applied once | 1,215 checkpoints' matrices equal their recomputation within 0.09% of the update. One lost or doubled step gives at least 0.1% (256 controls). |
| P2 | 9,995 float32 scalars are within 4e-04 of their recomputation at the reported version. 109 bfloat16 scalars correlate 0.998 with theirs. |
| P3 | 165 digests of device processes equal an independent replay; 29,807 chain hashes match the history. |
| P4 | None of 13,269 reads is older than an earlier response. 5,344 checkpoint reads are identical within each version. |
| P5 | 12,897 acks are within the bound. 3,413 refusals have a retry-after, 31 of them for overload and 292 for staleness. |
| The pool survives lost servers and disks | Kill, pause, planned stop, old and empty disks, a flipped bit in every file of a disk, and killing everything with 2 disks deleted |
| The pool survives partitions | Isolated coordinator, 2 against 3, one link, no route to etcd, etcd paused or without quorum, and 48 random pauses with blocked links |
| It never rolls back | With all copies of some tiles withheld, it names the members that it needs, then continues. |
| Revocations, pins and history persist | They survive `recover-metadata` after etcd and a disk are deleted, and the replacement of every server. |
| Pause and budget stop training | No step commits until `resume` or `extend`. |
| A backup holds all earlier steps | The restored history is a prefix. Devices with later acks get `diverged`, and can continue. |
| No labels or activations on servers | 499 files and logs contain none of their pool's last 3 payloads. |

**Can it fail?** Four bugs were injected into one run: a doubled gradient in every 20th round, a bias of 0.005 in
scalars, version reads without etcd, and no staleness check. The checker reported each.

## Findings

| Finding | Outcome |
|---|---|
| A clean `pip install .` selected tokenizers 1.0.1, on which every device crashed. The server extra hid this. | Fixed with an upper bound. |
| Restoring etcd to one commit earlier silently undid a confirmed revocation in an idle pool. | Fixed: a command is confirmed after the next round. |
| The README's commands left secrets where Git did not ignore them. | Fixed. |

Reading `rounds/`, `transport/` and `recovery/commit_record.py` found no further way to lose or double a step. The
tests changed for socket I/O on the event loop, the majority test and the simulation's final comparison are at least as
strict as before. The bfloat16 test of swapped uploads became approximate (it needs 0.0012 of its 0.01), but a new
test of equal uploads is exact.

## Failed runs and wrong guesses

- The run above exits with code 1, because 2 controls (0.13% and 0.35%) were below the checker's tolerance of 0.4%. So
  that tolerance can miss one step in some rounds. The largest real error in that pool was 0.09%.
- The reference pool's losses were up to 0.26 nats from a float32 recomputation. Rounding the weights to bfloat16
  explains that, so the checker now rounds too. After the demo's training, the rounding changes the loss by 0.0001.
- A burst of 400 devices with short steps drew no `overloaded` refusal: the median ack took 1.1 s, which is within the
  allowed queue. The burst now has longer steps.
- Two restarts exceeded the 120 s timeout at a load average above 100. The checkout had been updated during the run,
  so servers were compiling new kernels. The records had no violation, and the seed passed on a later commit.
- In one run with an injected bug, all three paused etcd processes exited without a message. The cause is unknown.

**Not covered.** Loss of unsynced writes, random packet loss, more than 5 servers, and the weights after int8 or
bfloat16 updates. The recomputation covers matrices, not biases and norms.
