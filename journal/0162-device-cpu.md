# CPU of a device's step

**Problem.** A step cost 22 ms of CPU against a supposed limit of 6, and the target was 12. **It is missed here;** 0210 to 0212 continue.

**Result.** `splittune fleet` with 200 processes, 60 steps/s for 40 s, alternating, on a machine whose load was 2.5 to 3
times its 32 virtual cores: 22.8, 27.1 and 27.4 ms for release 0.1.0, and 20.6, 24.9 and 25.6 ms now. Private memory rose from
39 to 41 MB. Each device took only 12 steps, so its first, which spends 25 ms on calibrating step lengths, adds 2 ms.

**Profile** of later steps, 30 processes on one core, with the arena below:

| Part | ms | Part | ms |
|---|---|---|---|
| Graph: the 8 weight products | about 8.5 | `submit` | 1.05 |
| Graph: 235 other nodes | about 4 | `begin`, now mostly gone | 0.84 |
| Update | 2.78 | Packing and pass counts | 0.81 |
| Signs, encoding, hash | 0.47 | Ack log with fsync, and events | 0.44 |

**Wrong guess: the limit.** We blamed cold caches. With 64 columns a product is only about 10% slower on cold weights than on
warm ones (`experiments/front/front_products.py`). It follows the machine's load instead, presumably because virtual cores
share their multipliers: 130 to 150 GFLOP/s at moderate load, and 92 at full load. So a saturated fleet spends about 9 ms on the
0.82 GFLOP of float32 products, and 1.4 ms on reading and writing the front once.

| Change, each alone; variants ran at the same time on one core | Gain in ms | Kept |
|---|---|---|
| ONNX Runtime's arena, shrunk after a step of more than 64 tokens | 2.0, for 3 MB | Yes |
| Never shrinking it, or from 128 tokens | 0 to 0.2 | No |
| Splitting long steps at 48 or 64 tokens | 0 | No |
| Keeping the base front mapped | 0.3 | Yes |
| A graph without the MLP's transpositions, and with 14 fewer nodes | 0.15 to 0.3 | No: only new jobs would gain |
| Other block sizes, a reused temporary or aligned weights in the update | 0 | No |
| Products in NumPy, whose OpenBLAS selects AVX2 kernels here | 1.7 times slower | No |

journal/0036 rejected the arena and the mapping for their memory. Its arena reached 57 to 69 MB. These runs are shorter, and their
largest process had 53 MB; the page faults cost twice what it measured.

## int8 products in the front: not adopted

`experiments/precision/int8_front.py` exports the graph with ONNX Runtime's `MatMulInteger`. Weights have one scale per row, and inputs one
per token. The minus pass is a difference on its own scale, as in the servers (0130), and the rank-one perturbation stays in float32.
"Rotated" adds the servers' Hadamard rotation of each 64 inputs.

The times are ms per run of the reference graph: steps of 32 tokens on average, cold weights, three runs in which the variants
alternate, on a loaded Zen 5 with VNNI. The correlations are those of the pool's scalars with the float64 loss difference, for base
models on held-out text: 256 steps for Pythia-70m and 128 for SmolLM2-135M, with one direction for each 8 steps. A cell has the default
int8 servers with int8 uploads, then bf16 servers with float16 uploads, which isolate the front's error.
The trained back had 0.03M tokens of Banking77. Cells with one figure have int8 servers only.

| int8 in the front | Time | Pythia, GCIDE | Pythia, Banking77 | SmolLM2, GCIDE | SmolLM2, Banking77 | The same, trained back |
|---|---|---|---|---|---|---|
| **None (kept)** | 14.2; 11.4; 10.6 | 0.990; 0.9996 | 0.993 | 0.986; 0.9996 | 0.914; 0.999 | 0.994 |
| Both passes | 9.0; 7.5; 7.2 | 0.984; 0.993 | 0.989 | 0.943; 0.963 | 0.812; 0.961 | 0.972 |
| Both passes, rotated | 9.6; 7.9; 7.5 | 0.989; 0.998 | 0.992 | 0.975; 0.993 | 0.903; 0.997 | 0.990 |
| The difference | 13.2; 10.8; 10.3 | 0.989; 0.9995 | 0.993 | 0.985; 0.999 | 0.908; 0.999 | 0.994 |
| The difference, rotated | 13.8; 11.3; 10.6 | 0.990; 0.9995 | 0.993 | 0.986; 0.999 | 0.916; 0.999 | 0.994 |

- Both passes, rotated, save 3.1 to 4.6 ms. They meet the required 0.98 on Pythia and on the trained SmolLM2, but take the base
  SmolLM2 on GCIDE below it: the servers' int8 products have spent most of that margin. Its 0.914 on Banking77 is the servers' alone (0130).
- The difference alone is accurate, and saves at most 1.0 ms. It reads the float32 weights as well as the int8 ones.
- These gains are upper bounds. They exclude deriving the int8 copy again as the weights move, and the correlations assume a copy
  that is current. Even so, a step of 20 ms would cost 15 or more.

The rotated variant is the one to continue with. It still needs a rule for refreshing the copy, a second graph in the bundle, the float32
graph on CPUs without VNNI, and a measurement of held-out accuracy.

## Cheaper updates: rejected

| Attempt | Result |
|---|---|
| Updating directly before the next forward pass, which then reads cached weights (`experiments/front/front_update_order.py`) | Update and pass took 12.4, 11.6, 11.7 and 11.5 ms, against 12.7, 11.6, 11.8 and 11.5. It would also put the update between `begin` and `submit`. |
| Applying updates in batches, with the pending ones as a low-rank term of the graph | A batch of 32 takes 56 ms with today's `add_updates`, so 1.7 ms a step against 2.8. By its operation count, the term costs another 0.4 ms or more. Not built. |

ONNX Runtime's profiler, whose overhead is included, divides the float32 graph into 8.3 ms for the 8 weight products and 3.8 ms for the
rest. No other operator exceeds 0.55 ms in total: 14 transpositions take 0.53, 42 multiplications 0.47 and 22 additions 0.43.

**Wrong guess: the route to 12 ms.** We expected int8 products and batched updates to reach it. By these figures they would
save 4 to 6 ms together.
