# Bounding one upload's gradient

**Problem.** Validation bounds activations only from above. A norm's backward pass multiplies by the reciprocal of its
input's size, so small or chaotic inputs amplify the gradient at every block. On SmolLM2-135M, an all-zero upload
overflowed, which aborted the whole pool's round and raised the epoch. Other valid uploads outweighed up to 70 honest
steps. The optimizer normalizes each tile's gradient, so such a step takes over the round's update.

| Option | Verdict |
|---|---|
| A lower bound on activations | Misses noise and constants of ordinary size (13 and 24.5 times). |
| Recompute a failed round without its faulty step | Costs every device the time, and leaves the finite cases. |
| Each step's exact gradient norm | Not built. It is known only after the last layer, when most tiles have been sent. |
| Clip each token | Not built. 256 copies of one token pass it, and their gradients add up linearly. |
| Clip each segment of a step inside the backward pass (chosen) | One pass over each clipped gradient, in a row-wise kernel. |

A segment is about 64 tokens of one step, and microbatches hold whole segments. So the result depends on the step
alone, and a long step still spreads over threads. Its size includes the norm of the rows' sum, which covers repeated
tokens. Layer inputs need no bound: each is a function of a norm's output. Losses never see the clipping, and the
midpoint mode's scalar is multiplied back. With finite weights, no valid upload now gives a non-finite value.

**Limits.** Each clip's limit is a multiple of its median size on 512 random tokens through the base model. Every
engine computes that at start, in the round that already loaded the kernels. Stored limits would have left released
jobs without protection. Uploads cannot move the limits, as they could move a running average.

**Measurement.** `python -m benchmarks.engine.upload_weight`, cut 2, 4,096 tokens of vocabulary. Each cell is the largest
ratio of an upload's gradient norm to that of the honest step from which it was made, over 4 steps of 17 to 35
tokens: at the base weights / after 400 (SmolLM2) or 600 (Pythia) training steps.

| Upload | SmolLM2-135M, before | After | Pythia-70m, before | After |
|---|---|---|---|---|
| Zeros | overflow | 0 / 0 | 1.0 / 2.5 | 1.0 / 2.1 |
| Scaled by 1e-4 | 16.6 / 70.6 | 1.7 / 6.0 | 1.0 / 2.5 | 1.0 / 2.0 |
| Noise of 0.01 | 14.1 / 26.0 | 2.3 / 6.5 | 5.4 / 5.2 | 4.4 / 4.5 |
| Unit noise | 13.0 / 19.6 | 2.2 / 6.1 | 2.3 / 5.6 | 2.3 / 3.9 |
| Constant | 24.5 / 16.2 | 3.4 / 6.2 | 1.0 / 2.5 | 1.0 / 2.1 |
| Unit noise, one label | 14.3 / 63.6 | 2.3 / 6.7 | 4.4 / 11.3 | 4.0 / 6.2 |
| One honest row and label, repeated | 9.2 / 29.6 | 3.8 / 15.4 | 5.4 / 13.3 | 3.0 / 5.8 |
| Final training loss (one seed) | 1.8982 | 1.8983 | 2.068 | 2.054 |

| Multiple | Largest ratio at the base weights, SmolLM2 and Pythia | Notes |
|---|---|---|
| 1, residual stream and logits only | 3.7, 5.4 | Pythia's worst case did not move. |
| 2, the same | 4.3, 5.4 | Trained Pythia reached 21 through attention's softmax, so that gradient is clipped too. |
| 1.25 | 3.8, 4.1 | Clipped the tests' honest steps, with an earlier size that grew with a note's length. |
| 1.5 (chosen) | 3.8, 4.4 | |

At the base weights, 0.8%, 0% and 0% of honest tokens are in a clipped segment on Pythia (generated notes, Banking77,
MaintNorm; 128 steps each), and 1.9%, 0% and 3.1% on SmolLM2. The CPU time of a round with and without the clip instructions had median ratios of 0.98
and 1.03 (15 alternations each, on a busy machine). Whole segments balance threads less well: in three alternations with the
release on 4 threads, 64 steps took 586, 340 and 340 ms against 683, 333 and 320, and 5 steps took 76, 86 and 87 ms
against 164, 68 and 75.

**Open.** The limits are fixed while honest gradients shrink with training, which is why the second figures are
higher. Limits that follow the version would need a calibration round for each change and would also clip a
site that joins late with unfamiliar notes.
