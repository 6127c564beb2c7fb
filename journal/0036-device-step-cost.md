# CPU and memory of an emulated device

**Problem.** 8,000 device processes share cores 60 to one, so the targets are 15 ms of CPU per step and 60 MB of
private memory. Each front is 25 MB, and other processes evict it from the cache between steps.

**Result.** Memory is within its target and CPU is not. `benchmarks/device/step_cost.py` on a shared AMD EPYC virtual
machine, against a real server, gave 24.7, 20.7 and 23.7 ms (with the shrinking arena below). Another machine gave
15.6 ms in one run and 18 to 20 ms in instrumented runs under more load. One instrumented run of the final
configuration on the first machine:

| Part | CPU per step | Limit |
|---|---|---|
| ONNX graph | 13.7 ms | 5.4 ms: 0.82 GFLOP at the 150 GFLOP/s that 256 rows reach. 20 rows reach 45 to 69. |
| Update | 3.3 ms | Adding a constant to the same 25 MB takes 70% as long. |
| Two HTTPS requests | 1.5 ms | |
| Signs, float16, packing, ack log, events | 1.9 ms | |
| Total | 20.4 ms | |

**Update.** Interleaved runs over 13 fronts, in ms: adding a constant 1.64; `W += outer(u, v)` 4.16; masked add and
subtract 7.69; copying `+c * v` or `-c * v` per row into a 256 KB temporary, then adding it (chosen) 2.38.

**Allocator.** Variants ran at the same time on one core, with equal notes.

| ONNX Runtime allocator | Largest private memory | Extra CPU |
|---|---|---|
| Arena | 69 to 73 MB | |
| Arena, shrunk after steps above 64 tokens | 57 to 69 MB | 0.2 ms |
| Arena for short steps, a second session without it for long ones | 57 MB | The same as no arena |
| No arena (chosen) | 49 to 53 MB | 0.8 to 1.0 ms |

**Wrong guess.** ONNX Runtime repacks a product's right operand on every run, so weights on the left looked much
faster: 148 against 109 GFLOP/s for one product of 64 rows. In the whole graph that gained 4 to 7%, and in real
processes with cold caches about 1% or nothing (24.4, 20.9 and 23.5 ms).

**Two later attempts, both rejected.** Fixed glibc thresholds (trim at 4 MB, mmap at 1.1 MB) looked 15% faster in one
single-process run, but cost 21.9, 22.7 and 20.4 ms in real processes, against 19.3, 20.7 and 19.8 ms for the default
at the same time on the same core. Keeping the base front mapped saves 0.8 ms on one step in eight, which is not worth
a second resident front on a handheld. With warm code, the eight matrix products take 6 ms and the update 3 ms.

**Not tried.** Passing recent updates to the graph as a low-rank term would remove most of the update's 3.3 ms, but
changes the graph's interface for every client. The graph also has 227 small nodes, about 2 ms when warm.

**Telemetry.** Forked children hung at interpreter exit, and the parent had an unexpected thread. ONNX Runtime 1.32
documents a telemetry uploader that is on by default on Linux. With `ORT_DISABLE_TELEMETRY=1` set before the import,
the thread is absent and children exit.
