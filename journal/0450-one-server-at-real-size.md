# One server with Pythia-1.4b, and a tuned reference

**Problem.** 0361 missed three limits narrowly: 24.3 GiB against 24, a stall of 0.26 s against 0.2, and 60.1 s from `kill -9` to an ack against 60. The log reached 50.5 GB
where `prepare` stated 37.9 (0360), and the reference of 0363 was not tuned. **Memory, the restart, the log and the accuracy now meet their limits. The stall does in two runs of three:** the third had one of 0.38 s.

## Changes whose trials were lost

These were written up from their commits, so the gain of each alone is unknown. Run A below has all of them.

| Commit | Change |
|---|---|
| 52d8caa | A log may exceed its bound only while it and a copy of the state fit in 4 GB. A large model's log therefore keeps its stated size on any disk. |
| 417dccc | The 32 concurrent reads of a replay each decoded a file's index; now one does. Staging yields to the event loop every 8 tiles instead of 64, since regaining the GIL can take 3 ms a tile. |
| ce6bf8f | The memory estimate counts the floating-point copies of packed weights, each thread's scratch memory and narrow tiles. A worst case is stated beside it, and tests compare each term with the engine's allocations. |
| 6979e63 | A large back has the narrow momentum from 768 tokens a round instead of 2,048, which saves 0.3 GiB for each round in memory. |
| 1172500 | A process's first round takes a tenth of its budget if a backlog waits. That needs the warm-up's measurement, so it applies on etcd only. |
| 01132bc, cf89628, 87a74ca | `large_pool.py` includes the front end and the log, and kills the server when the log is longest. `service_training.py` is new, and `full_training.py` can use several threads in one batch. |

## Runs

`large_pool.py --devices 300 --rate 12`, with the real weights and default settings. B used etcd, and the others SQLite. The server, its front end and the load generator shared 8 of 32 virtual
Zen 5 cores. Other work kept all 32 busy, and the server computed about 250 tokens/s in A and 300 to 400 in B and C. A also shared its cores with a reference run at a low priority.

| Run | Load average | Peak | After the restart | Longest stall | `kill -9` to an ack | Log | Bundle |
|---|---|---|---|---|---|---|---|
| A: 7367586 | 67 to 112 | 24.57 GiB | 23.57 GiB | 0.14 s | 65.0 s | 31.3 GB | 65 MB/s |
| B: dee8ce4, with the changes below | 52 to 60 | 22.87 GiB | 22.63 GiB | 0.11 s | 52.7 s | 32.2 GB | 46 MB/s |
| C: 3bc7bb4, with later kernels, on other cores | 64 to 108 | 23.78 GiB | 22.57 GiB | **0.38 s** | 55.0 s | 30.8 GB | 45 MB/s |

Each is one run of 26 to 28 rounds, with an export's download, a backup's state, and 11 rounds to replay. The stated log is 37.8 GB. The runs differ in load and store, so the times do not show what
a change gained. In B the backup was written before the snapshot began, while in A and C they overlapped. The bundle's client competed with the overloaded server for its cores.

C's stall occurred once, while the backup was written and the heap grew for its deferred rounds. It was not profiled, so its cause is unknown. 0291 and 0361 also had their longest stall during the backup.

**The log's bound has a price.** A round waits if a snapshot takes more than four rounds. While the optimizer runs, each of a snapshot's switches between threads waits for the GIL, and it advanced
at about 100 MB/s on a disk that wrote 490. The longest gaps between commits were 53, 37 and 38 s in A, B and C, and after the restart, with a nearly full log, 73, 47 and 42 s. A round took about 17 s. One of
24 servers writes a sixth of that snapshot. Untried: larger batches of tiles, and a bound in bytes, which would allow 19 narrow rounds instead of 14.

## Memory

A was at 22.6 GiB in steady state and 23.7 GiB during the backup. It reached 24.5 GiB while a commit waited for a snapshot, with three open rounds that each held gradients (0.43 GiB) and
updates (0.73 GiB).

| Option | Saves | Verdict |
|---|---|---|
| 4.5 GiB of activations instead of 5.5 | 1.1 GiB | Rejected: links set the period of 24 servers, so their capacity would fall from about 210 to 170 steps/s. |
| Apply a deferred update as soon as the backup has written its tile | About 0.8 GiB | Not built; a held version would need a state for each tile. |
| Two open rounds instead of three for a large back (chosen) | 1.2 GiB | The third hides a commit's latency, and here a commit takes a fraction of the next round's computation. |

120 simulated fault schedules passed with the limit forced to two. No pool of several real servers has run with it.

## Restart

A took 14 s to load, 25 s to replay 11 rounds, and 26 s for the first round, of which the optimizer took 14 s. In a profile of the first two phases, **48% of the CPU time cleared new pages**,
at about 0.2 GB/s a core: this virtual machine's host must fault them in too. The table has one run each on a copy of A's log, in this order.

| Code | Load | Replay | System CPU time |
|---|---|---|---|
| A | 19.4 s | 14.8 s | 51 s |
| The front and the embedding mapped instead of copied; the average's pages touched while the calibration runs on one thread (chosen) | 14.0 s | 13.7 s | 17 s |
| Also the replay's checksums on a thread | 11.9 s | 19.2 s | 24 s |

The later runs may have reused pages that the host had already mapped, so the gain is an upper bound. B took about 18 s to load and warm up, 19 s to replay, and 16 s for a first round of 4 steps.

**Wrong guess.** The event loop spent half of the replay in the checksum function, but only 1 s of that was hashing. The rest was waiting for the GIL, and a further thread made it worse.

## Accuracy

Each row is one seed on 100,000 tokens of MaintNorm, scored on 24,602 held-out tokens.

| Training | Accuracy | Loss |
|---|---|---|
| Full training, `muon:0.000175:2048` | 52.02% | 2.745 |
| Full training, `muon:0.00035:2048` (0363) | 52.54% | 2.686 |
| Full training, `muon:0.0007:2048` | 52.13% | 2.707 |
| Full training, `adamw:0.00006:512` (0291) | 52.12% | 2.708 |
| The service's average at dee8ce4: `service_training.py`, 97 rounds of 32 steps | 51.61% | 2.782 |
| The same in 0291, with gradients of 6 levels and the wide momentum | 51.54% | 2.823 |

Half and twice the rate of 0363 are both worse, so **the gap to the tuned reference is 0.9 points**, and 0.10 in loss. Only the rate was tuned, not the batch size, and the choice was made on the held-out notes.

The service's rounds had about 1,040 tokens, so they used gradients of 4 levels and the narrow momentum, but **did not reach the sampling of rows**, which starts after 2,048. 0440 measures that on the reference model.
The run kept all 32 fronts in memory instead of replaying them, and took 43 minutes.

Newton-Schulz iterations take 58 of a reference step's 70 TFLOP, and a core that shares the machine computes 0.18 TFLOP/s in bfloat16. The runs at 1.75e-4 and 7e-4 therefore used
`experiments/optimizer/gram_newton_schulz.py`, which iterates on the Gram matrix and skips half of each symmetric product. A matrix of 2,048 by 8,192 takes 3.0 s instead of 4.4. On two synthetic gradients its update differed from
float32 by 4.6% and 6.0%, against 1.4% and 4.6% for the usual bfloat16 iteration. A step took about 35 s on 8 cores with `OMP_PROC_BIND=true`, and 140 s with unbound threads that slept at each barrier.

The best rate was run with the usual iteration, and not repeated with this one.

## Not measured

24 servers did not run again, so their last complete figures are those of 0244: 178 steps/s between failures, and a stall of 1.5 s.
