# The time of every command, and the writes of a sparse load

**Problem.** Only the main job and a few commands had been timed. Two gaps were known: the first start's compilation, and the writes of a lightly loaded pool.

## Commands and calls

`python -m benchmarks.operations.command_times` runs each command once, on a pool of three servers. Servers and commands shared two cores of a machine with a load average of 30 to 40.
Each figure is one run, in seconds.

- Small: Pythia-14m with 1,500 tokens, 1,000 notes, 20 held-out notes and a list of 10 devices.
- Large: Pythia-70m with 30,000 tokens, 500,000 notes, 3,000 held-out notes and a list of 100,000 devices.

| Command or call | Small | Large |
|---|---|---|
| `demo` of 40 or 400 steps; `compare` with 3,000 tokens; `bench` at one rate (all at a load average near 50) | 38; 23; 36 | 268; 133; 41 |
| `evaluate --model`; `--job-directory` | 6.2; 3.5 | 57; 48 |
| `prepare`; `upgrade-job` | 11; 8.1 | 27; 11 |
| `enroll --csv` | 0.4 | 13 |
| `serve`: first start of three, with compiled kernels; restart of one; stop of one | 6.9; 3.3; 3.8 | 11; 6.3; 5.2 |
| `export`; with `--format gguf` | 7.1; 4.2 | 9.3; 7.9 |
| `revert`; `pin` | 1.0; 0.8 | 8.9; 4.3 |
| `device --steps 1`, with all notes in its file | 0.7 to 1.0 | 8.2 to 8.7 |
| `generate-notes` | 0.2 | 8.4 |
| `revoke`, `move-device` and `reset-device` for the list; `issue-enrollment-token` | 0.7; 0.9 | 5.1 to 5.5; 4.7 |
| `backup`; `restore`; `verify` | 1.0; 2.0; 0.9 | 4.3; 3.6; 4.2 |
| `inspect-log`; `recover-metadata`; `doctor` | 0.9; 2.3; 1.3 | 1.5; 3.2; 1.6 |
| `complete` | 1.2 to 1.6 | 2.7 to 3.2 |
| Any other command but `fleet` and `compile-kernels` | Under 1 | Under 1 |
| `Device.add_notes` of a fifth of the notes; `warm_up`; `remove_notes` of one | 0.01; 0.03; 0.01 | 1.0; 1.7; 1.0 |
| `Device.run_step`; `complete` of 8 tokens after a long prompt | 0.1; 0.2 | 0.7; 1.1 |
| Any other call of `Device` or `OperatorClient`, or `GET /metrics` | Under 0.2 | Under 0.4; a checkpoint 0.7 |

These runs preceded the cached completions of [1800](1800-completions-as-a-tree-search.md). After those, the small job's long prompt took 0.12 s, and `Device.suggest` 0.01 to 0.04 s.

| Gap | Result |
|---|---|
| The first start's compilation | Halved; see [1841](1841-optimizing-each-kernel-once.md). |
| `evaluate --job-directory` imported PyTorch and Transformers without using them | Fixed. With 20 notes it takes 1.1 s and 158 MB instead of 4.5 s and 367 MB, in three runs of each. |
| `evaluate` on many notes | Unchanged. **Wrong guess:** that its softmax over a large vocabulary was the cost. With 50,304 tokens, BLAS took 78% of the scoring, and the softmax 9%. |
| `prepare`, `export` and `evaluate --model` take 4 s or more for any model | Unchanged. They need PyTorch and Transformers. |
| Each start of a device indexes all its notes again, and `remove_notes` takes time in proportion to the store | Unchanged. That is 16 µs and 10 µs for each stored note. |

## Writes

`python -m benchmarks.pool.light_load --threads 1`, with the reference model on three servers. This release and 0.3.1 alternated on the same two cores, at a load average of 37 to 69.

| Workload | Release | MB written | Rounds | MB a round |
|---|---|---|---|---|
| `sparse`: 5 steps/s for 120 s, with one snapshot | This | 7,497 | 173 | 43 |
| | 0.3.1 | 7,614 | 176 | 43 |
| `paced`: 28 steps/s for 40 s | This | 2,858; 2,104; 2,064 | 69; 50; 49 | 41 to 42 |
| | 0.3.1 | 2,619; 2,422; 1,587 | 63; 58; 37 | 42 to 43 |

The two cores were saturated in `paced`, so its latencies say nothing: 51 to 99% of this release's steps were on time, and 5 to 91% of 0.3.1's.

**This gap remains.** Each server writes 21 MB/s for 5 steps/s, and the pool 250 times the bytes of the uploads. Snapshots, every 128 rounds, are under a tenth of that. The rest is each round's update
and optimizer state, at 7.2 bits a weight. None of these options was built:

| Option | Why not |
|---|---|
| Fewer snapshots | It saves under a tenth. |
| Fewer rounds | They start 0.63 s apart ([0253](0253-writes-at-light-load.md)). Twice that would halve the writes, but leave no time to repeat a round after a failure within 2 s. |
| Log a small round's gradient as its factors | Those are the activations, which must not reach a disk. |
| Log the optimizer state only in snapshots | It holds most of an acked step's update ([0250](0250-optimizer-state-in-the-update.md)). |
