# Detecting one lost or doubled gradient

**Problem.** Step records can be consistent while the weights are wrong: a server can record a step and
omit its gradient, or score its two passes at different versions. Accuracy does not show this
(`journal/0004`). The check must catch one such step among thousands, and never fail a correct run.

## Rounding against one lost gradient

`experiments/verification/verification_drift.py`: the reference model with bf16 products and int8 updates, 150 rounds of
30 steps, one seed, on the autograd engine. "Regrouped" computes the same steps in one batch instead of
three. "Lost" repeats the pool's arithmetic but omits one gradient in round 101. The figures are Euclidean
distances from the pool's weights.

| After round | Regrouped (correct) | One lost gradient |
|---|---|---|
| 1 | 0.003 | 0 |
| 11 | 1.53 | 0 |
| 31 | 7.51 | 0 |
| 101 | 16.28 | 0.053 |
| 111 | 16.53 | 0.77 |
| 150 | 16.79 | 2.00 |

A correct reference ends 8 times further from the pool than the faulty run does, and is 300 times further
when the fault occurs. The likely cause is that Muon scales a gradient's small singular values, which are
mostly rounding noise, up to the size of the large ones.

## Options

| Method | Verdict |
|---|---|
| An independent reference and a tolerance on the final weights | Fails, by the table above. |
| Restart the reference from the pool's weights at every version | Not built. It needs a 59 MB checkpoint per version, 15 GB for 250 rounds, and still a tolerance. |
| Regress the head's change on each step's gradient | Not built. It needs a calibrated threshold, and steps with similar notes make it ill-conditioned. |
| Repeat the pool's arithmetic and compare bits (chosen) | No threshold. Needs determinism and the servers' CPU type. |

The system had to provide three things: the rank that computed each step (2 bytes in its record), a
learning-rate schedule that depends only on committed records, and an engine with no timing-dependent order
of summation. The first version also recorded the servers' thread count; the fused kernels made results
independent of it.

Each record holds the step's loss, so a round's losses are a fingerprint of the weights that the previous
round produced. That separates the faults:

| Observation | Cause |
|---|---|
| Equal loss, different scalar | The minus pass used other weights (P2). |
| Different losses | The previous round's update is wrong (P1). The reference repeats that round with each step omitted or doubled, names the step that reproduces the losses, and continues. |
| Equal losses, different checkpoint | The read returned other weights than it claims (P4). |
| Different losses on the base weights | This machine rounds differently. P1 and P2 are unverified, not violated. |

**Limit.** The reference uses the production engine, so it cannot find an error in the mathematics. The
engine's tests compare it with autograd and Transformers.

## The other checks

- **P4 without clocks.** Comparing a read's time with an ack's time fails with a wrong device clock. The
  recorder instead reads the ends of the event logs before each request: an ack that is already there
  precedes the read.
- **Tickets.** Checking `scored_version - staleness` against the device's own ticket has two false alarms.
  A clone uploads identical bytes under another ticket, and a power loss can drop the row of the upload
  that committed. Both are excluded explicitly.
- **Replay.** A front costs far more than a record, so fronts are sampled within a time limit, and the report
  gives the sample size.
