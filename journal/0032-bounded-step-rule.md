# A step rule that bounds the distance from the base

**Problem.** The first rule added updates of a constant RMS, 1e-4. Nearly all of an update is noise, so weights
random-walk: 0.022 after 50,000 steps, which is the RMS of the pretrained matrices. A device takes 290,000 steps a month.

**Method.** Generated notes, a fixed back trained on 500 devices, and 3 devices with 200 validation notes each. The
rules were prototypes around the production graph and engine, with weight decay every 256 steps. The back came from
the optimizer before Muon ran on the head. Figures are changes from the base front, in nats / accuracy points.
Accuracy moves in jumps of up to 7 points per device, so we compared loss. Backpropagation gains 9.5 points on these devices.
`experiments/step_rule/variants.py` keeps the main alternatives.

| Rule | 8,000 steps | 50,000 steps | Others' notes at 50,000 | With a later back at 50,000 |
|---|---|---|---|---|
| Constant 2e-4 | +0.234 / -3.3 | | | |
| Constant 1e-4 | -0.158 / +5.7 | 0.000 / +1.4 | -62 | -16.4 |
| Constant 5e-5 | -0.140 / +6.1 | | | |
| Weight decay alone: 1e-4, time constant 8,192 steps | -0.150 / +5.9 | -0.174 / +6.1 | -2 | +3.0 |
| Step decay alone: 1.5e-4 / (1 + n / 2,500) | -0.160 / +6.3 | -0.223 / +7.1 | -6 | +3.6 |
| Both, at distance 0.004 | -0.133 / +5.5 | -0.211 / +6.7 | -1 | +4.5 |
| Both, at distance 0.0055 | -0.149 / +6.1 | -0.227 / +7.0 | -3 | +4.2 |
| The same, constant after 16,000 steps | -0.149 / +6.1 | -0.212 / +6.8 | -3 | +3.8 |
| Both, at distance 0.007 | -0.158 / +6.0 | -0.236 / +7.1 | -5 | +3.6 |
| Both, at distance 0.009 | -0.151 / +6.0 | | | |

The damage follows the accumulated distance, not the step size. To hold the distance at D with updates of RMS c, weights
must decay at the rate c^2 / (2 D^2) per step. The useful displacement s then grows as k c - s c^2 / (2 D^2), which is
largest when c is proportional to 1 / sqrt(n). That is the "both" rule; it resembles dual averaging.

**Decision.** Both, at distance 0.005, and constant after 32,768 steps. Step decay alone is as good on a device's own
notes and needs no base weights, but after a month its updates are 1e-6, and it could not follow a new picker. That
argument is arithmetic; a change of habits was not run, and the value 32,768 was not tuned.
`docs/device-learning.md` has the production figures, on other devices.

**No gain by itself**, at 8,000 steps and distance 0.007 (-0.157 in that sweep; repeats differ by 0.003):

| Change | Loss |
|---|---|
| Initial update size 1e-4 or 4e-4 instead of 2e-4 | -0.162, -0.156 |
| Only the scalar's sign | -0.155 |
| Normalized scalar clipped at 2 | -0.161 |
| Scalar from the midpoint gradient | -0.157 |
| Scalar weighted by the step's token count (constant rule, against -0.161) | -0.155 |

**Epsilon.** With the production rule, 8 devices and equal update sizes, the loss falls from 0.929 to 0.749, 0.727 and
0.721 at epsilon 3e-4, 1e-3 and 3e-3. The cause was rounding at the head, which the engine now corrects (0012).

**Replay.** The subtracted amount is rounded to a multiple of 2^-24, so the matrix product of journal/0035 stays exact,
and the interval equals its batch size. Base weights are read from the bundle, so there is no second copy in memory.
Seconds per 1,000 steps, three alternating runs on a busy machine (`benchmarks/device/replay.py`):

| Front | Without weight decay | With it |
|---|---|---|
| Reference model | 0.31 to 0.34 | 0.28 to 0.35 |
| Pythia-1.4b's shapes, base tensors read whole | 3.3 to 3.6 | 5.1 to 5.6 |
| The same, read in blocks of 256 KB (chosen) | 3.7 to 5.1 | 4.0 to 5.8 |

The last row is noisy. By itself, reading blocks cut the decay of one 8192 x 2048 matrix from 63 to 23 ms. Peak memory
stays at 710 MB. Computing the decay in one temporary array instead of four then cut a decay of that whole front from
0.65 to 0.18 s of CPU, and three simultaneous replays took 4.0 to 4.4 s per 1,000 steps.

**Wrong guesses.** 8,000 steps had looked like evidence that the constant rule was safe; it is at its best there.
From the failure of 2e-4 we then predicted that 1e-4 would fall below the base by 16,000 steps. On its own notes and
back it still gained 5.4 points then. The damage showed only on others' notes (-21) and with a later back (-2.5).
