# Float16 uploads in adapter jobs

**Problem.** A scalar must be as exact as with float32 products on float16 uploads. 1880 left adapter jobs out: a frozen matrix exists only as int16 codes, and Pythia-1.4b has no
memory for another copy. Refusing float16 was no option, since the protocol promises that every pool accepts it.

| Option | Memory at Pythia-1.4b | Why not |
|---|---|---|
| A second copy in 16 bits | 2.3 GiB | It needs 9.7 GiB. |
| Two bits of each weight's remainder | 0.28 GiB | 7.7 GiB is more than some machines of 8 GiB report. |
| Store the 16-bit weights, and round each panel to int16 when it is used | None | Every step and completion pays for the old devices, and float32 weights need twice the memory. |
| `prepare` rounds frozen matrices to 16 bits | None | It changes the user's model, and a PEFT export no longer matches its base. |
| **Widen each panel's codes, and multiply in float32** | None | |

Only the last was built. The others' figures are calculations.

**Design.** The float16 rows of the plus pass multiply in float32 by all three matrices of a layer, so the inputs' rounding is gone. The factors come from their tiles. Two things shrink the
frozen weights' rounding:

- Published weights have 16 bits. A code is within half a unit of its weight, so wherever float16's or bfloat16's values are more than a unit apart, the nearest one is the exact weight.
  For normal weights, that is 69% of them in float16 and 96% in bfloat16, by calculation. Below that size, the same rounding would add error. The lowest set bit of a column's values gives its type.
- The inputs are centered, and the panel's terms, which came from the exact weights, restore the centers. Jobs that train every weight now do that too, so there is one path.

The up factor's product adds to its own outputs, so a mixed microbatch reads the float16 rows' addends before the int16 product overwrites them, 512 columns at a time.

## Results

Largest error and RMS against float64 on unrounded passes, in standard deviations, with trained and whitened adapters of rank 64 (1903). The limits are 0.25 and 0.008.

| Model; notes; training steps | Steps | `int14_10` | Float16, before | Float16, now | Float16, float32 precision |
|---|---|---|---|---|---|
| Pythia-70m; generated, seed 6; 1,600 | 3,000 | 0.020; 0.0026 | 0.038; 0.0065 | 0.036; 0.0064 | 0.040; 0.0063 |
| Seed 21; 200 | 3,000 | 0.015; 0.0026 | 0.034; 0.0061 | 0.036; 0.0059 | 0.036; 0.0057 |
| MaintNorm; 1,600 | 3,000 | 0.019; 0.0025 | 0.039; 0.0063 | 0.037; 0.0061 | 0.038; 0.0061 |
| Pythia-1.4b; MaintNorm; 400 | 300 | 0.011; 0.0019 | | 0.041; 0.0092 | 0.040; 0.0092 |

Pythia-1.4b exceeds the RMS of 0.008 with float16 uploads in any precision, as SmolLM2 does, because the device has discarded those bits.

The upload dominates those, so the next table isolates the arithmetic: median and RMS against float64 on the same float16 values, for 1,000 steps.

| Job | Default precision | Float32 precision | Ratio of the medians |
|---|---|---|---|
| Adapters, seed 6, before | 0.00116; 0.0025 | 0.00076; 0.0016 | 1.5 |
| Now | 0.00095; 0.0021 | 0.00076; 0.0016 | 1.25 |
| Now, with frozen weights perturbed to need 32 bits | 0.00106; 0.0022 | 0.00078; 0.0015 | 1.35 |
| Every weight trained, base model, seed 22 | 0.00012; 0.0004 | 0.00009; 0.0005 | 1.3 |

So adapter jobs are now as close to float32 as the others, whose difference is in int16 too. That adds up to 3% to the RMS of a float16 step. A frozen matrix that needs 32 bits keeps its weights' rounding,
which is why remainders were considered for those alone; the third row did not justify them.

**Cost.** At Pythia-1.4b, rounds of only float16 steps took 1.6 times the CPU time of `int14_10`, in one run. Idle threads do not help with the plus pass of a microbatch that has such a step.

**Wrong guess.** Comparing with the float32 engine seemed to isolate the products, and showed almost no gain: 0.0032 and 0.0028. Most of that is float32's own rounding, which differs between the two engines.

**Test.** `test_losses_with_adapters_are_those_of_float32_products` allows 3e-6 in a loss. Before, its eight cases had 6e-5 to 8e-4.
