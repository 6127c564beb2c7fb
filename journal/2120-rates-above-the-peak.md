# Rates above the peak for very large rounds

**Problem.** Rounds of 22,000 steps, which 33,000 steps/s give, taught no more than rounds of 10,000 (1900). Both had the peak rate, so 60M tokens were 86 updates of the same size instead of 188.

## A proxy that memorizes

1900's proxy stops at 69.0, while Pythia-70m gains its last two points on rare prefixes (0223), which identify single pickers. Pythia-14m's back has an eleventh of the weights, so this proxy has a tenth of the pickers and
of each round, and the optimizer counts each token ten times (`paired_rounds.py` with `token_scale=10`). That keeps the pickers for each weight, and each picker's notes in a round. A quarter of the members are stale, and there is one seed.

| Pythia-14m, 2,400 pickers; accuracy (loss) | 15M counted tokens | 30M | 60M |
|---|---|---|---|
| 10,000 counted steps a round | 68.88 (1.188) | 70.81 (1.068) | 71.94 (0.998) |
| 22,000 | 66.38 (1.379) | 69.42 (1.167) | 71.35 (1.045) |
| **22,000, without the cap on the rate** | 67.45 (1.306) | 69.89 (1.137) | **71.56 (1.032)** |
| That, with twice the matrices' and the head's rates, except along the dominant directions | 67.31 (1.290) | 70.00 (1.133) | 71.59 (1.031) |
| With 2.7 times the head's rate | 67.46 (1.252) | 69.83 (1.112) | 71.51 (1.019) |
| With momenta of 0.7 and 0.75 | 67.32 (1.313) | 69.88 (1.144) | 71.40 (1.038) |
| With momenta of 0.92, and half of the average's window | 67.29 (1.314) | 69.71 (1.141) | 71.50 (1.036) |
| With 7 Newton-Schulz iterations, and four times the keys' rate | 67.25 (1.302) | 69.93 (1.135) | 71.58 (1.031) |
| With no limit on the dominant directions' rate, and shrinking them by at most 4 | 66.53 (1.303) | 69.40 (1.128) | 71.45 (1.022) |
| With int8 updates | 67.25 (1.290) | 70.12 (1.126) | 71.66 (1.025) |
| With int8 updates and states | 67.57 (1.282) | 70.21 (1.123) | 71.74 (1.021) |

Removing the cap recovers a third of the gap in accuracy, and no other setting adds to that. Int8 recovers another third, but a server would send 30 MB of updates and states a round instead of 9, in the pools whose exchange is already the limit (1772).

**Wrong guess:** that momentum should keep its time constant in tokens, and so fall in larger rounds.

## Decision

The square-root rule now continues above the peak, up to a factor of `round tokens / peak_round_tokens`. `prepare` sets that to 320,000 tokens, which is 10,000 steps.

| Option | Verdict |
|---|---|
| No cap at all | It also raises the first rates of every round above 26,000 tokens, which no run on Pythia-70m has tested. A job with a small `reference_round_tokens`, to get constant rates, would diverge. |
| Higher peaks with a larger `reference_round_tokens`, as in 0390 | A script that sets `learning_rate` would train at under half of its rate, and the dominant directions' limit would rise with the peak. |
| **A cap that grows beyond 320,000 tokens** | Every smaller round keeps its bits, so the other quality rows stand. |

A stored job lacks the setting and keeps the cap, so `verify --deep` repeats its rounds as before. `splittune set` adds it, and a successor gets it. Adapters do not, since they diverge at a higher rate (1903).
