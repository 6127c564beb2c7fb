# Pythia-1.4b with adapters on one machine

**Problem.** With the real weights, the accuracy of whitened adapters, the gaps in acks on dedicated cores and an overload were unmeasured (1721, 1903). Rehearsal, `revert` and a restore had not run at that size.

**Method.** Rank 64 and default settings, on six Zen 5 cores of a machine with a load average of 27 to 79. Their speed varied by a third between runs, and each figure is one run. No server ran under a memory limit.

## Accuracy

`experiments/training_quality/adapter_training.py`, as in 1720: 99,873 tokens of MaintNorm in rounds of 1,040, with frozen fronts.

| | Accuracy (loss) |
|---|---|
| Full training, tuned (0450) | 52.54 (2.686) |
| The service, every weight (0450) | 51.61 (2.782) |
| Plain adapters (1720) | 51.45 (2.78) |
| **Whitened adapters** | **52.11 (2.690)** |

That is 0.4 points behind, against a target of 1.5, with settings that were chosen on smaller models and other text. Rounds of a large pool, 9,000 tokens, and millions of tokens remain unmeasured at this size.

## Gaps

`benchmarks/pool/large_pool_gaps.py`, three servers with two cores each, and 14 real devices at 2 steps/s. docs/sizing.md has the table. The longest gap was 3.3 s, against a target of 6 s and a mean round of 1.9 s.
The 17 s of 1721 came from its shared cores, so nothing needed a fix. Nothing is scaled: eight cores would shorten the computation, and real links lengthen the exchange (1774).
At saturation, a round on two cores takes 5 s, which would leave no margin. `ack_gaps` now counts a gap from the last ack before an event, and no longer from the event.

## Rate and overload

`benchmarks/pool/large_pool_overload.py`, with precomputed activations.

| Servers and order | Offered | Acked | Longest upload to ack | Refusals; of uploads; slowest | Least site share |
|---|---|---|---|---|---|
| One of 6 cores; late steps postponed | 6 | 5.9, with p99 16 s | 14.9 s | 55; 5; 13.2 s | 0.91 |
| | 80 | 6.6 | 15.9 s | 366; 2; 12.8 s | 0.76 |
| First in, first out, on slower cores | 6 | 5.6 | 10.4 s | 257; 0; 0.15 s | 0.94 |
| That with `target_round_seconds=1.6` | 80 | 3.8 | 8.1 s | 455; 9; 5.5 s | 0.47 |
| Three of 2 cores; first in, first out | 60 | 5.8 | 16.1 s | 938; 66; 9.0 s | 0.90 |

A job that trains every weight, on one server of 6 cores at a load average of up to 144, acked 3.0 of 80 offered steps/s. Its period was 21 s, an upload waited up to 100 s, and memory peaked at 23.6 GiB.

The postponement was removed for such jobs (1774). **Refusals before the upload are still missed on slow servers.** A queued step is refused once its ack would follow seven target rounds, 18 s. A round on two cores
takes 7.5 s from its take to its acks, which with the margin leaves 7 s in the queue. Using the longer timeout that the grant states is untried.

## Every operation

`benchmarks/operations/job_lifecycle.py` trains real devices on MaintNorm and then on Banking77, reverts, restores a backup and verifies deeply. Everything passed at the first attempt.

| | Pythia-70m, 3 servers, 64 devices | Pythia-1.4b, 1 server, 40 devices |
|---|---|---|
| Steps that `verify --deep` recomputed, with rehearsal's; its duration | 2,767; 95 s | 1,096; 657 s |
| A note's loss in the merged export and through PEFT | 3.05814; 3.05809 | 3.21310; 3.21311 |
| `export`, merged and PEFT | 12; 11 s | 37 to 53; 28 to 34 s |
| `revert`, after which the held-out loss was that of the checkpoint | 2.4 s | 4.7 s |
| `backup`; `restore` | 2.2; 2.6 s | 21; 9 s |
| `complete` | 1.4 s | 6.8 s |

| MaintNorm's accuracy before and after as many steps of Banking77 | With rehearsal | Without |
|---|---|---|
| Pythia-70m, 2,400 steps | 48.6, 44.9 | 48.9, 30.0 |
| Pythia-1.4b, 450 steps | 43.9, **30.4** | Not run |

**Rehearsal did not preserve the site at the real size.** The run was so short that the average's window, about 2,000 tokens, was less than the delay until a site counts as absent, and only 3,500 tokens were rehearsed. Whether a longer run does better is unmeasured.
The frozen copy still wrote mostly maintenance notes, but only 7 tokens/s, and devices waited up to 44 s for it. With four passes and a ratio of 0.35, that rate supports 2.5 steps/s.

A decoding step of one BLAS thread takes 0.3 s for one note, 0.9 s for 2 to 8, 1.5 s for 21 and 2.5 s for 64; three other operand layouts were no faster. A batch of 64 notes instead of 21 would about double the rate, for 1 GiB more.

## Memory

The peak with the front end was 6.4 GiB with two threads, 6.8 with six under overload, and 7.2 after completions, exports and a `revert`. The estimate now has the completions' cache of 128 MiB, which raises the minimum to 7.5 GiB.
The worst case also has their queue, buffers and a loaded pin. A teacher's resident size includes 5.5 GiB of mapped files, so the sum was 12.3 GiB during rehearsal.
