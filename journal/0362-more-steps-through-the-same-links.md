# More steps through the same links

**Problem.** 24 servers with Pythia-1.4b served 178 steps/s (0244), and 180 with a p99 of 60 s needs a capacity of about 200. The exchange filled every link for 13 s
of a 14.6 s round, and healthy servers were demoted. The gains below are calculated, since one machine cannot hold such a pool.

| Option | Gain alone | Verdict |
|---|---|---|
| Gradients with 4 levels instead of 6 | 8% fewer bytes, so a shorter period and shorter acks | Chosen for backs of 800 million weights or more |
| 5.5 GiB of activations instead of 5 | 10% more steps a round | Chosen |
| 6 GiB | 20% | Tried; one server peaked at 24.2 GiB |
| The late blocks' weight gradients during the backward pass | At most 11%, the time for which the links idle | Not built. No gradient can leave before the plan, which needs every member to be in its backward pass, and the links would idle in the late blocks' forward pass instead. We expect about 5%. |
| Sending the momentum only to a tile's holders | 28% fewer bytes | Not built: any member must be able to own any tile (0242). |

The two chosen changes give about 2,860 steps every 13.6 s, or 210 steps/s.

## The cost of 4 levels

The reference job on 100,000 tokens of MaintNorm, in one process with rounds of 32 steps; accuracy (loss):

| Seed | 6 levels | 4 levels |
|---|---|---|
| 0 | 53.71 (2.325) | 53.67 (2.330) |
| 1 | 53.55 (2.321) | 53.55 (2.324) |

Smaller models keep 6 levels, because memory does not limit their rounds.

## Demotions

A demoted member's tiles move to the others, whose uploads set the period: six demotions of 24 lengthen the exchange by 19%. The logs of 0244 are lost, so the two causes
below come from reading the code.

- A member counted as late if its scores came 5.9 s after the others'. Scores leave when the computation ends, about 10 s before any member needs them. They are now late
  only if they also follow the updates.
- A demotion lasted 64 rounds, or 15 minutes, even if its cause was a backup of four minutes. It now lasts `180 / target_round_seconds` rounds if that is fewer, which is 8 here.

## The offered load

A device has one step in flight, and an ack takes two to three periods. 8,000 sessions at 180 steps/s step every 44 s on average, so a session that is much busier
than the mean must skip steps, whatever the pool's capacity. A run that is to offer the whole rate needs equal intervals.
