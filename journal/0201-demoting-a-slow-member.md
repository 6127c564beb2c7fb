# Demoting a slow member

**Problem.** One of 23 servers lost 3.1 cores to its host, and the pool fell to 32% of steps on time (0185). Fewer steps do not help such
a member (0200): a round passes through it for its proposal, its gradients, its tiles' updates and its log, and it moves 26 MB each way
whatever its share.

## Options

| Option | Verdict |
|---|---|
| Weight the placement by speed | Not built. The placement is a stored format, and each change would cost an epoch and a snapshot. |
| Commit with a quorum of logs | Not built. Catch-up, roll-forward and the copy count assume that every member has each round, and the next plan would still wait for that member. |
| Let a member judge itself, by steal time or event-loop lag | Not built. It misses a slow link or disk. |
| Only evict | Not built. An eviction and a join each drain the pipeline, which is too costly for an episode of 3 s. |
| Three levels (chosen) | First another holder reduces its tiles, which costs nothing to switch. Then its devices leave. Then it leaves. |

Delays are measured at receivers, against the upper quartile of the senders, so no clocks are compared and a distant zone is not late.
The medians over the receivers decide. [Architecture](../docs/architecture.md#slow-members) has the thresholds.

**Real traces.** We replayed the rule on 56 recorded rounds of 24 servers. The latest member of a round was typically 0.05 to 0.14 of the target
behind, and at most 0.30, outside one episode. The rule demoted one member: the one whose computation took 750 ms in that episode (0200). The
thresholds were lowered once after seeing these traces.

## Results in the model of 0200

Share of steps within 2 s in the 32 s from the onset, one seed. Rows marked * ran before the last changes to the thresholds or to admission.

| Scenario | Neither | Truncation | Demotion | Both | Levels reached |
|---|---|---|---|---|---|
| One host with 39% steal, 11,000 steps/s | 70.7% | 72.2% | 95.1% | 99.6% | Tiles, then steps, within about 4 s |
| The same, before late steps were postponed by admission* | 16.2% | 25.9% | | 99.4% | Tiles |
| It is the coordinator* | | | | 99.4% | Tiles, steps |
| The steal lasts 3 s* | | | | 99.6% | Tiles |
| One host with 60% steal | 3.5% | | | 63.3% | Evicted; late acks for 20 s, then none |
| The same without eviction; with tiles only* | | | | 41.4%; 31.0% | |
| One host stops for 300 ms of every second; with tiles only* | | | | 98.5%; 97.6% | Tiles, steps |
| Three hosts with 39% steal, 10,000* | | | | 73.2% | All three lose their steps |
| One of 8 hosts with 50% steal, 3,000* | | | | 78.2% | Evicted; late acks for 12 s, then none |
| Episodes of 2 s, 11,000 | 90.3% | 99.1% | 92.5% | 99.1% | None with both |
| Every host with 39% steal, 5,000* | 56.7% | | | 58.9% | None |
| Healthy at 13,000; busy hosts at 10,000; no routing at 9,000* | | | | 99.95% or more | None |

So one moderately starved server no longer sets the pace. A severe onset still costs 12 to 20 s, and three starved servers miss the target.

## Mistakes

- **Holders were blamed for their owner.** A holder reports its log only once it has the owner's optimizer state, so a slow owner's two
  partners looked late, and one took the only demotion. They now report that wait, and a much later member displaces a demoted one.
- **Two demoted holders overloaded the third.** With 7 tiles instead of 2, its link held the period at 0.8 s long after both had recovered:
  65.9% with demotion alone in "episodes". A holder now takes at most 1.5 times the mean, which gave the 92.5% above.

## Limits

A tile moves only between members with the same arithmetic, because deep verification assumes that of its first holder (0214). Demotions
end with the epoch. They appear in the logs, but not in `status`. Level changes were tested on real processes only up to `NO_TILES`.
