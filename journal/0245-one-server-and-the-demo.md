# One server and the demo, against release 0.2.0

**Problem.** The manual's figures for one server and the demo were older than the rounds of [0242](0242-coordinator-planned-rounds.md) and the
kernels of [0280](0280-fewer-multiplications.md) and [0281](0281-the-rest-of-the-compute-phase.md).

**Method.** Release 0.2.0 (`d1fa1db`) alternated with `8c0e514` on an otherwise idle 32-core AMD EPYC virtual machine (family 25, model 1), which has
**AVX2 and no VNNI**. Each had its own virtual environment and compiled kernels. No run was discarded.

```sh
splittune compile-kernels    # 49 s for 0.2.0 and 60 s for 8c0e514, once each, at the same time
splittune bench --servers 1 --server-cores 8 --compare-stock --duration-seconds 6 --json
splittune demo --output-directory "$(mktemp -d)/demo"
```

## One server

| Run | Version | Steps/s | p99, s | Stock, steps/s | Over stock | GEMM limit, GOP/s | Share of it | Wait for the host's cores, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 199 | 1.5 | 83 | 2.51 | 1,118 | 67% | 5.8 |
| 2 | `8c0e514` | 201 | 1.4 | 86 | 2.51 | 1,187 | 65% | 1.3 |
| 3 | 0.2.0 | 266 | 1.9 | 104 | 2.55 | 1,386 | 69% | 0.2 |
| 4 | `8c0e514` | 234 | 1.4 | 98 | 2.58 | 1,352 | 67% | 1.0 |
| 5 | 0.2.0 | 256 | 1.7 | 106 | 2.59 | 1,410 | 70% | 0.1 |
| 6 | `8c0e514` | 264 | 1.8 | 104 | 2.68 | 1,367 | 74% | 0.1 |

**No gain is measurable on this CPU**, which does not use the inner product of 0280.
The median is 234 steps/s against the release's 256, which is 9% lower and inside the release's range.
The machine's own speed varied more: its GEMM limit ranged over 26%. The medians of the ratio to stock are 2.58 and 2.55, and those of the
GEMM share 67% and 69%. Verification passed in every run, except that it cannot check P3 with precomputed activations.

Each search's stages follow in order, as offered steps/s, acked steps/s and the percentage on time. No stage reported core contention.

| Run | Stages |
|---|---|
| 1 | 236, 180, 10; 166, 166, 100; 179, 179, 100; 206, 180, 93; 191, 189, 100; 199, 199, 100 |
| 2 | 253, 218, 44; 201, 201, 100; 218, 193, 53; 209, 172, 34 |
| 3 | 297, 248, 29; 228, 228, 100; 248, 245, 100; 272, 250, 100; 281, 239, 14; 276, 266, 99.9 |
| 4 | 287, 188, 13; 173, 173, 100; 185, 185, 100; 216, 215, 100; 249, 225, 57; 234, 234, 100; 240, 225, 70 |
| 5 | 301, 245, 12; 228, 228, 100; 246, 242, 100; 269, 256, 100; 286, 256, 87; 278, 241, 100 |
| 6 | 291, 235, 17; 219, 219, 100; 235, 235, 100; 261, 254, 100; 274, 264, 100; 284, 242, 23 |

A stage of 6 s can pass while a backlog grows, so a rate that lasts for minutes may be lower.

## The demo

It ran on `8c0e514` only, after runs 2 and 4. A limit on the benchmark's total time skipped the third. Both exited with 0, so all five promises passed.

| Time, s | Steps/s | Ack p50; p99, s | Tokens | Held-out loss, from 6.014 | Accuracy, from 13.7% |
|---|---|---|---|---|---|
| 175 | 76.9 | 0.39; 0.69 | 329,596 | 0.710 | 81.0% |
| 161 | 86.7 | 0.35; 0.59 | 328,223 | 0.716 | 81.0% |

Rate and accuracy match the earlier runs below. The times are not comparable, because those include compilation.

## Open

- One server with VNNI was not measured, so the manual has no such figure.
- The demo was not timed with empty kernel caches. The README's four minutes are the sum of the demo and the compilation.

## Figures that the manual no longer has

One server, with `--duration-seconds 10`, alternated with release 0.1.0 on 32-core AMD EPYC virtual machines ([0131](0131-one-server-capacity.md)).
The GEMM limit is that of int8, and of bf16 or float32 for 0.1.0.

| CPU | Version | Steps/s | Over stock Transformers | Share of the GEMM limit |
|---|---|---|---|---|
| VNNI and bf16 | Target | 1.7x 0.1.0 | 4 | 60% |
| | `ee1b25b` | 707; 525; 766; 884 | 5.5; 5.2; 7.4; 6.9 | 78%; 64%; 61%; 78% |
| | 0.1.0 | 324; 309; 399; 431 | 2.3; 3.9; 2.6; 2.5 | 60%; 67%; 77%; 60% |
| AVX2 only | Target | | 2 | 60% |
| | `ced637e` | 242; 128; 168 | 2.5; 1.5; 2.6 | 66%; 38%; 64% |
| | 0.1.0 | 109; 128; 92 | 1.5; 1.3; 1.5 | 77%; 76%; 71% |

The AVX2 machine's host was busy: stock ranged from 60 to 101 steps/s, and the second run of `ced637e`, which missed both targets, lost 128 s of
CPU time to the host. The VNNI machine was shared until the last pair: other processes took about half of the server's cores in the
second run of `ee1b25b`, and stock ranged from 79 to 170 steps/s. Against the fastest of those, its other runs are 4.2 to 5.1 times stock.
That commit predates score clipping and truncated rounds.

`make demo` after the install, with empty kernel caches, on a 32-core AMD EPYC virtual machine with AVX2 only:

| Version | Time, s | Steps/s | Held-out accuracy, % |
|---|---|---|---|
| `31f2758` | 197; 204; 378 | 83; 80; 49 | 80.9; 81.0; 80.8 |
| 0.1.0 | 205; 197; 203 | 71; 74; 72 | 80.8; 80.6; 80.1 |

In the third run of `31f2758`, the machine's cores waited 875 s for the host's, against at most 2 s in the others.
The README's sample output had a loss of 0.719, 81.0%, 325,991 tokens and 80.4 steps/s.
