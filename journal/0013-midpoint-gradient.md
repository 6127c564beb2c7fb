# The scalar from the gradient at the midpoint

**Problem.** The minus pass is a quarter of a step's compute. One forward and backward pass at the mean of
both uploads gives `dot(gradient, plus - minus) / (2 * epsilon)` without it.

Measured with `benchmarks/engine/rate.py --midpoint-gradient` (256 steps, 8 cores of a busy machine, three
alternating runs) and `benchmarks/engine/scalar_fidelity.py` (200 steps, epsilon 1e-3, bf16).

| | Loss difference | Midpoint gradient |
|---|---|---|
| Compute, ms | 551; 461; 545 | 419; 408; 410 |
| Round, ms | 594; 500; 598 | 464; 460; 463 |
| Last tile leaves at this share of the compute time | 80% | 100% |
| Correlation, generated notes, before and after 3,000 steps | 0.655 (see 0012); 0.987 | 0.999; 0.999 |
| Correlation, MaintNorm | 0.997; 0.987 | 1.000; 0.999 |

**Decision.** The midpoint is about 1.3 times as fast and more faithful, but P2 specifies a loss difference.
It stays behind `pool.uses_midpoint_gradient`, off by default. It also leaves no second estimate for the
agreement check. A pool that waits for the exchange gains less, because the minus passes overlap with it.
