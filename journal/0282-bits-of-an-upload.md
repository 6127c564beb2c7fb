# Fewer bits for an upload's difference, and SmolLM2's scalars

## Four bits for the difference: rejected

**Problem.** A step uploads 35 kB, and the servers' network costs CPU time. Four bits for minus - plus would save 24% of those bytes, and five 18%.

`experiments/precision/upload_bits.py`: the correlation of the scalars with the float32 engine on float16 uploads, for base models. Pythia's forward MLP had
7 bits then (0280).

| Bits | Pythia-70m, GCIDE, 600 steps | Banking77, 600 steps | SmolLM2-135M, Banking77, 400 steps |
|---|---|---|---|
| **8** | 0.986 | 0.984 | 0.987 |
| 5 | 0.986 | 0.982 | 0.982 |
| 4 | 0.982 | 0.976 | 0.975 |

Four bits miss 0.98. With 8 bits in every product they gave 0.980 and 0.981 on Pythia, which leaves no margin.
Five bits hold, barely. They would save about 4 MB/s of a saturated server's traffic, which did not seem worth a third encoding in every client.

On generated notes, the base Pythia's correlation is set by one or two steps in 600 that cross a jump of the loss (0213). It was 0.87, 0.95 and 0.98
for three choices of 7-bit products, in no order, and the median error was 7 to 8% of a standard deviation.

## SmolLM2

**Problem.** `experiments/precision/front_fidelity.py` gave 0.968 for the base SmolLM2-135M on Banking77 (0210), and the target is 0.98.

That command gave 0.987 after 0280, whose forward products for this model are still in 8 bits. On 768 steps, the correlation went from 0.975 to 0.986.
**That was luck.** The rotation's signs changed, and with them the rounding errors of the weights, which are the same for all steps. Adding noise of 1% to
the weights draws those errors again. The reference for the four draws is the bfloat16 engine, on 256 steps.

| Also in floating point, forward | The base model | Four draws | AVX2 | Cost, by the operation count |
|---|---|---|---|---|
| Nothing | 0.986 | 0.979; 0.981; 0.975; 0.966 | 0.976 | |
| **Attention input** | 0.988 | 0.982; 0.989; 0.989; 0.968 | 0.976 | 7% |
| MLP input | | 0.988; 0.991; 0.988; 0.977 | | 20% |

In the worst draw, the scalars' slope was 0.83. Both products in floating point gave only 0.980 there, and 0.994 with float16 uploads as well. An error
that all steps share suggests the start token, whose activations are massive. Computing its one row exactly was not tried.

**Decision.** With a gated MLP, the forward attention input is in bfloat16 where the CPU has it. AVX2 gained nothing from float32 there, keeps int8, and
**misses the target with 0.976.** With bfloat16, `front_fidelity.py` now gives 0.993.

**Open.** `benchmarks/engine/scalar_fidelity.py` used float16 uploads, and now uses those that devices send. For this model on 200 steps of Banking77 it gives 0.78,
and 0.83 with float32 products, where float16 uploads gave 0.985 and 0.9996. One step causes that: the upload's rounding of 1.7% turns its scalar from -27
to 22. Without the two worst steps, bfloat16 products give 0.991. Granting only float16 for gated models would remove this source, and double their uploads.
