# Computing at the previous version

**Problem.** With the rounds of 0242, a saturated member's threads still waited 85 to 110 ms of each 560 ms for the first block's updates.

| Option | Verdict |
|---|---|
| Run the minus pass during the exchange | Not built. It costs no accuracy, but the minus pass is computed as a difference from the plus pass, so it would write and read about 150 KB a token. To fill the gap, 60% of the microbatches would do that. |
| Start stale microbatches for as long as no update has arrived | Not built. A stale microbatch needs the first block's weights last and a fresh one needs them first, so the threads would drain at an unknown time, or need a second packed copy. |
| A fixed share of leading microbatches, chosen when the steps are taken (chosen) | They run together, stage by stage, and the repacking waits for them. The change to the task graph is five lines. If the update is early, no work is lost. |

A member does this only under a backlog, only if the parent is not yet staged, and only for steps whose ticket is not newer than that version. The
engine declines if its packed weights are of another version, and keeps at least three times the stale tokens when it is truncated.

**Records.** Stale steps are numbered first in their round, so `scored_version` still never decreases along the history. The upper half of the 32-bit
`member_rank` became `version_lag`, which stored records have as 0. Deep verification repeats the previous update to pack the older weights.

## Gain

8 servers, one run each, on the same machines.

| `max_stale_fraction` | Measured share | Offered | Steps/s | Waiting, ms a round | Idle cores |
|---|---|---|---|---|---|
| 0 | 0 | 7,000 | 3,870 | 112 | 1.3 |
| 0.15 | Not recorded | 7,000 | 4,580 | 54 | 0.8 |
| 0.15 | 17% | 5,200 | 4,700 | 46 | 0.7 |
| 0.25 | 28% | 5,400 | 4,920 | 29 | 0.5 |
| 0.15, with `target_round_seconds` 0.8 instead of 0.7 | 17% | 5,400 | 4,710 | 48 | 0.6 |

So the default gains 18% by itself. A quarter gains 5% more, but earlier simulations put its cost at 0.1 to 0.35 points, against nothing for an eighth.
The measured share exceeds the setting because it is a share of the taken tokens, of which the deadline drops some.

## Mistakes

- The first process test never produced a stale step. Its job has a token budget, and the coordinator admitted such a job's steps only once the parent
  was staged, which stalled its whole pipeline. It now admits them once every member has proposed.
- `verify` counted a stale step in the previous round, and reported a false violation of P4.
