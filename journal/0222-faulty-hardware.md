# Wrong results from faulty hardware

**Problem.** Members compare their weights in every round, but one member alone computes each step and each tile's update. Only deep
verification repeats that work. The question was whether a check within 1% of capacity can keep a wrong result from being acked.

**Costs.** `experiments/verification/hardware_faults.py`, with the reference model on one thread of a busy AMD EPYC machine. Each figure is the least CPU time of
three, in two runs. A server's round at 11,000 steps/s has about 224 steps.

| Work | CPU time | Share of a server's round |
|---|---|---|
| A round of 7,168 tokens | 1,574 and 2,109 ms | 100% |
| 64 tokens alone, with their gradients | 19 and 32 ms | 1.2 and 1.5% |
| 128 tokens alone | 32 and 48 ms | 2.0 and 2.3% |
| All tiles' reductions, of which a server does a 24th | 180 and 344 ms | 0.5 and 0.7% |

| Option | Why it does not remove the limit |
|---|---|
| Recompute a sample | 1% buys at most 2 of 224 steps, so a transient fault is missed 99 times in 100. A persistent fault is found, but after earlier rounds were acked. A sample cannot check the gradient that was sent, which is the sum over all steps. |
| Repeat every reduction | It fits in 1%, and covers under 1% of the arithmetic. It must end before the commit. |
| Row and column checksums of the products | Exact for integers, but products are 75% of the time (journal/0130). Attention, rounding, norms and the loss are not linear, and a wrong input passes every later checksum. |
| Compare the scalar with the gradient at the cut | Already monitored as `scalar_agreement`. Honest int8 steps can differ by 100% (journal/0190), so no threshold separates one faulty step. |
| Compute everything twice | Removes it for hardware faults, at half the capacity. Not built. |

No check by the computing server holds against intent either. So the limit stays, and the work went into bounding the harm.

**What a fault can do.** The optimizer normalizes each tile's gradient. With one scale of a gradient replaced:

| Corrupt value | Norm of the update, over the correct one | The next update |
|---|---|---|
| 1e3 | 0.73 to 1.0 | 0.98 to 1.36 |
| 1e34 | 0 | 1.0 |
| NaN, in a Muon tile | 0 | 1.0 |
| NaN, in the Adam tile | 0 | **0: the state stayed NaN, so no norm or bias would train again** |

The other lasting fault is after the normalization: the top exponent bit of an update's scale multiplies it by 2^128, and every member would commit that.
The owner now checks the scales of the update and of the state before it returns them. That takes 4 µs for each quantized matrix and 0.16 ms for the
one Adam state, on a worker thread. On a failure the server exits, and the others repeat the round.

The bound of 1e6 is loose on purpose. A tight one would depend on the optimizer's settings, and a false alarm would stop every server in turn.
