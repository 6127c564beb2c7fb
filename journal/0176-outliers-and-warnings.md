# Naming outliers, and warnings that stay quiet on healthy runs

**Problem.** One device in 100 with wrong labels went unnamed, and raised `divergence` instead. That warning compared the mean loss
with its own minimum, so new notes after memorized ones, or a harder site, raised it too. `noisy_scalars` used Pearson's
correlation, which a few large scalars decide.

**Method.** `python -m benchmarks.operations.quality_monitoring`: the reference model on three servers with real devices, one seed.
The first site has generated notes and the second MaintNorm. A uniform guess has a loss of 8.32.

| Device at the first site | Losses of its steps |
|---|---|
| Honest, after 800 steps | 0.6 to 2.0 |
| Honest, but with MaintNorm text | 8.4 twice, then 4.3 to 7.6 |
| Shuffled labels | 6.9 to 11.4; 26 of 32 above 8.32 |
| Uniformly random labels | 11 to 108 |

| Definition of an outlier | Assessment |
|---|---|
| Far above the pool's or the site's mean | Not built. The honest device with other text is 5 nats above, for all of its steps. |
| Above a uniform guess | Separates the rows above, needs no state, and is known when the step is scored. A new site may start above it. |
| That, and 2 nats above the site's other steps, 12 times net (chosen) | A new site raises its own reference. Each other step takes 2 from the count. |

| Phase | Warnings |
|---|---|
| 99 healthy devices | None; agreement 0.955 or more |
| One in 100 with random labels, one honest with other text | The first is named within its 16 steps, the second never |
| One with shuffled labels, one with wrong scalars | The first is named within its 32 steps; agreement stays at 0.956 |
| The random and wrong-scalar devices train alone | No further warning |
| A new site trains alone, from a loss of 6.6 against 1.3 | No further warning |
| A third site, all with random labels | The site is named, and none of its devices |
| Without rehearsal, the first site returns after the second | `regression`: first-pass loss 2.02 against 1.19, and held-out loss 2.63 against 1.15 |
| 32 devices repeat 100 notes | `overfitting` |
| Every device has wrong scalars | `noisy_scalars` within 128 steps |
| A learning rate of 0.3 | `divergence` within 96 steps |

The old rule for `divergence`, replayed on the step records of one such run, fired on 15 of 50 points while one device in 100
had random labels, and on all points of the later phases.

**Wrong guesses.**

- Honest tokens were expected to have bounded losses. One shuffled step of ordinary tokens had a mean of 58, so a step
  counts with 16 nats a token at most.
- A faulty device that trained alone got its site named too. A site's test now omits the steps that count against a device.
- Overfitting was expected to leave a minimum on the held-out curve. With 100 notes it stayed between 6.6 and 7.3 while the training loss
  fell to 0.4, so that gap is a second condition.
- With a rate of 0.3 the first point of the curve was already at 89, so the baseline of `divergence` is limited to 16.

**Limits.** Early in a slow warm-up (honest loss 5, Banking77), shuffled labels scored 7.5 to 10.8 and were not named within 32 steps. An
honest device with other text and 6% of a phase's steps, many of them at its end, raised `regression`, and so did devices that all
hold the same notes in the same order, briefly. A site whose honest text starts above a uniform guess is named
if the model needs more than 32 of its rounds to get below that. The thresholds were not tried on a large pool or another model.
