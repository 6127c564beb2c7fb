# Stale shares and gradient levels in large rounds

**Problem.** The exchange's bytes and the wait for updates limit the pool (1433, 1640). Both shrink with fewer gradient bits and more stale steps. What do those cost?

**Method.** That of 1900: 24 members that each compress their gradient, the same notes in the same order, and one seed. Cells are the average's held-out accuracy (loss).
Accuracies that differ by less than about 0.15 are noise, so trust the losses.

## Stale shares

| Pythia-14m, generated notes, 10,000 steps a round | 20 rounds | 41 rounds | 63 rounds |
|---|---|---|---|
| None stale | 64.80 (1.429) | 67.35 (1.215) | 67.88 (1.160) |
| A quarter | 64.91 (1.423) | 67.18 (1.211) | 68.06 (1.156) |
| A third | 64.46 (1.450) | 67.10 (1.223) | |
| Half | 62.85 (1.546) | 66.68 (1.254) | 67.60 (1.176) |
| Half, with stale gradients times 1/2 | 64.22 (1.455) | 67.16 (1.223) | |
| Half, with a momentum of 0.7, and 0.8 for the head and the vectors | 63.29 (1.514) | 66.72 (1.253) | |

The cost follows the stale share of the gradient's weight: half of the steps at half of the weight equal a third. A member sends one sum, so that weight would need a change to the kernels.
Less momentum again did not help (0241). The proxy's 0.3 to 0.7 points for a half agree with the 0.5 of Pythia-70m in 0241.

## Gradient levels

| Pythia-70m, GCIDE, 24,000 tokens a round, a quarter stale | Bits a weight | 21 rounds | 42 rounds |
|---|---|---|---|
| 16 levels | 5.06 | 37.36 (3.302) | 39.91 (3.113) |
| 6 levels | 3.75 | 37.37 (3.305) | 39.80 (3.116) |
| 4 levels | 3.06 | 37.20 (3.308) | 39.66 (3.119) |
| 2 levels, as the signs of 16 | 2.06 | 37.17 (3.324) | 39.55 (3.137) |

A member has only 1,000 tokens here, so sampling noise limits the learning, and rounding adds to it. Two levels cost six times the loss of four, on the text whose row is closest to its limit.

## Both, on the reference model

Two runs continued 1900's run from its state at 13M tokens, for 17 rounds of 10,000 steps. That is over twice the average's time constant.

| Variant | At 18.6M tokens |
|---|---|
| A quarter stale, 6 levels | 68.92 (1.0918) |
| A third stale, 4 levels | 68.84 (1.0942) |

**Conclusion.** A third and 4 levels together cost about 0.1 points. Half needs the weight, and 2 levels are too few. No variant ran to 60M tokens.
