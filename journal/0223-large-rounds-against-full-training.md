# Large rounds against full training

**Problem.** At the pool's highest rate, a round has about 6,000 steps, so 60M tokens are only 300 updates. The target is 1 point from
tuned full training. In 0185 the pool beat the reference by 1.5 points at three learning rates, which no one could explain.

**The reference had a bug.** Since 68a9b0e, the benchmark all-reduced the gradients of tensors that had none, so each rank trained on
its own share of a batch. The figure of 68.7 means nothing. The 8M figure predates the bug, and `compare` never had it.

**The load generator cannot show quality.** Each of its workers replays 128 payloads.

## The reference

`generate-notes --devices 24000 --train-notes 180 --heldout-notes 1`. The held-out notes are those of the first 4,000 devices
(63,805 tokens), and the validation notes those of the next 2,000. Cells are accuracy (loss), with one seed.

| Muon at 1M tokens: rate, batch | Head's rate ratio | Validation |
|---|---|---|
| 1e-3, 6,000 | 0.1 | 67.83 (1.149) |
| 5e-4, 6,000 | 0.1 | 67.83 (1.154) |
| 1e-3, 6,000 | 0.5 | 67.66 (1.170) |
| 5e-4, 3,000 | 0.1 | 67.97 (1.145) |

The long run used 8e-4 and 49,152 tokens, which is 6,000 scaled by the square root of the budget. Half of that batch might be 0.1 better.
For lack of CPU time it was resumed from its weights at 7.9M tokens, with a new optimizer state and 12 batches of warm-up, in 22 processes
with shared memory. Its budget was cut from 63M to 60M at 34M. It was resumed in the same way at 52.5M.

| Change to the reference | Tokens/s on one busy core |
|---|---|
| Before, batches of 16,384 | 990 |
| One row for each distinct prefix, bfloat16 MLPs, weights converted once a batch; batches of 32,768 | 1,640 |
| Also the first block once for each distinct token, and row counts padded to multiples of 32 | 1,740 |

Those are single profiled runs. A batch of 48,000 tokens has 0.72 distinct prefixes a token. Without the padding, oneDNN compiled kernels
for every microbatch. 10 threads kept 7.5 cores busy, but 25 threads only 4.9, probably because of the GIL. `torch.compile` was not tried.

## Results

| Tokens | Full training, along its schedule | Engine, 6,000 steps a round | 24 servers, about 4,050 steps a round |
|---|---|---|---|
| 8M | 67.93 (1.111) | 67.84 (1.150) | |
| 16M | 68.85 (1.076) | 68.37 (1.111) | |
| 31.5M; engine 34M | 70.08 (1.032) | 68.97 (1.076) | |
| 37.5M | 70.39 (1.019) | | |
| 45M; engine 48M | 70.64 (1.008) | 69.49 (1.055) | |
| 52.5M | 70.72 (0.999) | | |
| 60M | 70.98 (0.993) | | |
| 61.4M | | | 70.75 (1.017) |

**With 6,000 steps a round, the engine misses the target at 48M tokens,** by at least 0.15: the reference is 1.15 ahead with fewer
tokens, before its rate has decayed. The engine run (`benchmarks/training_quality/large_rounds.py`) had unperturbed base fronts,
predates the clipping of 0213 and 0215, and was stopped at 50M tokens for lack of CPU time.

**At 60M tokens it is within the target, by 0.16.** A second engine run, at 431e23b and so with that clipping, read 68.99 (1.072) at 34M, 69.59
(1.048) at 48M and 70.14 (1.031) at 60M, after 313 rounds. The reference ended at 70.98. Each is one seed, and the reference's two restarts
and light tuning may have cost it a part of that margin.

The pool (b99fee0, 16,500 device processes, 8,000 steps/s, 471 rounds) is far better than the engine's curve suggests. It had smaller
rounds, the new clipping, and 16,500 pickers at uneven rates instead of 24,000. Held-out notes come from pickers that also train, so
fewer pickers are an easier task, and its comparison with this reference favors the pool. The three causes were not separated.

The generator's Bayes-optimal accuracy was not computed. On the 40% of held-out tokens whose prefix occurs 300 times or more in training,
the most frequent next token scores 55.5, the reference at 45M 55.3, and the engine at 48M 55.0 (`frequent_prefixes.py`). Nearly all of the
gap is therefore on rarer prefixes, where the two score 80.8 and 79.1.

No default changed. The live weights' training loss stayed about 0.06 above the average's held-out loss, and oscillated by 0.4 in early rounds,
so a lower rate or more momentum for large rounds is the first thing to try.

## Scalars after 48M tokens

`experiments/precision/product_precision.py errors` on the engine's live weights, 512 held-out steps with int8 uploads: the correlation with the
float64 loss difference is 0.988 in int8 and 0.9985 in bfloat16. The blocks' gradient differs from plain autograd's by 10 to 31% in int8 and
3 to 6% in bfloat16 before the score clipping of 0213, and by 15 to 55% in both after it. This back was trained without that clipping.
