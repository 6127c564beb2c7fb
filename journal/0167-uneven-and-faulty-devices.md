# Uneven and faulty devices

**Problem.** On the release, one device with 90% of the notes ended 3.4 points below full training, and one device in 100 with
wrong labels cost up to 2.5 points. The first needs a lone device to count fully; the second needs it not to.

**Uneven data.** The release multiplied the rate by the round's device diversity, which is 1/32 once the small devices reach
their pass limit. The open-ended schedule omits that factor. With MaintNorm at 300,000 tokens, the job now ends at
49.2 (3.07), against 50.0 (3.33) for full training. The two changes, this one and the average, were not measured apart.

**A device alone.** The factor had protected the fleet from one device's notes. The average, weighted by tokens, now does
that. Banking77 after 150,000 tokens from 100 devices, at 47.6 (`experiments/training_quality/faulty_devices.py`):

| One device then trains alone | 100 steps | 500 steps, a tenth of all tokens |
|---|---|---|
| On its own notes, up to 11 more passes | 47.7 | 47.4 |
| With random labels | 47.6 | 45.7 |

**Wrong labels among 100 devices.** The prototype of 0165, with 1% of the steps faulty:

| Labels | Banking77, 150,000 tokens | Generated notes, 300,000 |
|---|---|---|
| Correct | 47.71 (2.273) | 78.91 (0.802) |
| Random | 47.78 (2.284) | 78.82 (0.805) |
| Shifted by one token | 47.81 (2.279) | 78.83 (0.807) |
| One constant token | 47.65 (2.285) | |

**Wrong guess.** A step's weight was expected to need a factor of `exp(ln(vocabulary_size) - loss)` in the clipping kernel. With
clipping (0119) and the average there was no loss left for it to recover, so it was not shipped. It could not help against a
device that trains alone either, because the optimizer normalizes each round's gradient. Honest gradients shrink as a job ages
while the limits stay fixed, so a longer job may differ.
