# CPU of a device's step

**Problem.** A step cost 22 ms of CPU against a supposed limit of 6, and the target was 12. **It is missed.**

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
warm ones (`experiments/front_products.py`). It follows the machine's load instead, presumably because virtual cores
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

**Not built.** An int8 product takes 0.45 to 0.5 ms against 1.0 to 1.3 in float32. For the difference pass alone that would
save about 1 ms a step. For both passes it would save about 4 ms, less the rounding, and the float32 front could then be updated in
batches, for 2 ms more. But the uploaded activations would no longer be those of the device's front, the graph's interface
would change for every client, and the effect on accuracy is unmeasured. It is the only route that we see to 12 ms on saturated cores.
