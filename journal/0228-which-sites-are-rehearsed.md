# Which sites are rehearsed

**Problem.** An operator who cut off a site for bad data made it absent, so the pool preserved what it had taught.

| Option | Assessment |
|---|---|
| Rehearse every absent site, and document pausing `(rehearsal)` | The earlier state. The remedy that `outlying_site` names did harm. |
| A separate command to forget a site | Not built. The default would stay wrong. |
| Exclude paused, revoked and outlying sites (chosen) | A site that is paused for maintenance is not preserved; a small limit keeps it. |

Revocation is by device, and the ledger does not map devices to sites. The statistics therefore keep, for each site, the last device of
each of 8 key remainders. A site counts as revoked if most of those are. Its last 8 steps would not do: one lost handheld that trained last would decide.

An excluded site leaves all totals. Otherwise a large one would shrink the others' lifetime shares and hide their absence.
A teacher cannot omit a site, so one that serves other absent sites still generates some of the excluded site's text.

## Found in the same review

| Defect | Fix |
|---|---|
| The window was 1% of all tokens, but the average covers `horizon_tokens`. At 100 horizons, a month at the peak rate, the teacher was frozen after the average had forgotten. | The window stops growing at the horizon. |
| A site near a quarter of its share crossed the threshold repeatedly, and lost its teacher each time. | It returns at half its share. |
| A paused `(rehearsal)` kept its teachers generating, and a positive limit was ignored. | A pause removes them, and the limit applies. |
| The memory check ignored cgroup limits. | It reads `memory.max`. |
| The status counted rehearsal's 64 keys for each server as devices. | The statistics count them, and the status subtracts them. |
| Each replacement under a new id left a roster entry that every status read. | A starting server takes over the refusals of stopped servers that can no longer be listed, and deletes their entries. |

The accuracies in 0166 were not measured again.
