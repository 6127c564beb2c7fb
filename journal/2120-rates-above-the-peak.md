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

## Pythia-70m

One run of `paired_rounds.py` with 1900's method, notes and seed, and the engine of a9fc113e. It took 4.1 core-hours. It had no cap at all, which differs from the decision below in its fourth round only, by 3%.
The run of 10,000 steps is 1900's, with the engine of a2f3cc0d.

| Tokens | 7M | 14M | 20M | 27M | 33M | 40M | 47M | 54M | 60.5M |
|---|---|---|---|---|---|---|---|---|---|
| Rounds of 22,000 steps | 10 | 20 | 29 | 38 | 47 | 57 | 67 | 76 | 86 |
| Accuracy | 66.22 | 68.00 | 68.53 | 68.78 | 69.17 | 69.43 | 69.57 | 69.77 | **70.02** |
| Loss | 1.339 | 1.167 | 1.122 | 1.101 | 1.085 | 1.071 | 1.058 | 1.047 | 1.039 |
| With 10,000 steps | | | | 69.40 | 69.71 | 70.11 | 70.19 | | 70.44 |

**It ends 0.96 points behind full training's 70.98, against a limit of 1.** That margin is far below the 0.15 by which seeds differ, and the last round overshoots 60M tokens by 1%. The capped rule was not run to the end at this size:
1900 estimated 69.6, and 1704 measured 67.55 (1.218) after 19 rounds of 26,000 steps. By the losses, a round now teaches as much as 1.4 to 1.5 rounds of 10,000 steps, so 2.2 times the steps still learn less than 2.2 times as fast.

| Minutes, interpolated | 3,000 steps/s | 15,000 | 33,000 |
|---|---|---|---|
| Steps and seconds a round | 1,000; 0.33 | 10,000; 0.67 | 22,000; 0.67 |
| Pythia-70m, until 69.4 | Not run | 0.92 | 0.62 |
| Until 69.98, which is within 1 point | Not run | 1.3 | 0.95 |
| The proxy, until 71.3, which it has where the row above passes at 15,000 | 4.1 | 1.3 | 0.85 |
| The proxy's accuracy (loss) at 60M | 72.27 (0.982) | 71.94 (0.998) | 71.56 (1.032) |

No run of Pythia-70m reached 70.98. The proxy's rounds of 1,000 steps had no stale step. It flatters large rounds: its capped rule also reaches 71.3, after 0.94 minutes. The scalars' errors were not measured on the new run's weights.

## Decision

The square-root rule now continues above the peak, up to a factor of `round tokens / peak_round_tokens`. `prepare` sets that to 320,000 tokens, which is 10,000 steps.

| Option | Verdict |
|---|---|
| No cap at all | It also raises the first rates of every round above 26,000 tokens, which no run on Pythia-70m has tested. A job with a small `reference_round_tokens`, to get constant rates, would diverge. |
| Higher peaks with a larger `reference_round_tokens`, as in 0390 | A script that sets `learning_rate` would train at under half of its rate, and the dominant directions' limit would rise with the peak. |
| **A cap that grows beyond 320,000 tokens** | Every smaller round keeps its bits, so the other quality rows stand. |

A stored job lacks the setting and keeps the cap, so `verify --deep` repeats its rounds as before. `splittune set` adds it, and a successor gets it. Adapters do not, since they diverge at a higher rate (1903).

On a pool of a job that 0.3.1 had prepared, `set` took effect in the next round. The case `maintnorm` ran once on 0aaa46e3, on one core of a busy machine: 43.22 (3.424) at 32,000 tokens and 49.78 (3.232) at 302,000, in 293 rounds.
Both are within the limit, but below 0.3.1's 44.0 (3.36) and 49.9 (3.15). Its rounds had 1,030 tokens instead of about 770 (0440); whether that is the cause was not tested.
