# The independent check for release 0.4.0

**Problem.** No fault run had covered streaming rounds, votes that precede the optimizer states, relayed heartbeats, the new admission, the durability policy, lineages, note keys, `int14_10`, adapters,
enrollment tokens, `set`, `revert` or the new completions. This check is model-labelled: it is by a language model that wrote none of them. No person has reviewed it.

**Result.** No run lost an acked step, or gave a wrong scalar, front or read. Checks of earlier fixes found four wrong outcomes elsewhere, which are fixed:
[1860](bugs/1860-added-notes-after-a-removal.md) and [1861](bugs/1861-a-reset-after-a-restore-missed-a-credential.md). One server of 24 needed two minutes to rejoin after a partition, which is
fixed too ([1863](bugs/1863-a-server-did-not-reconnect-after-a-partition.md)). All runs shared 8 saturated cores, so their times mean nothing.

## What was checked

The audit and the record checker keep every request and response, and compare them with the five promises and with the manual.

| Promise | Check |
|---|---|
| Exactly once | Each ack equals the final history. An independent replay of every update gives each checkpoint's bits, and each sampled gradient contains each step once. |
| One version for a scalar | Each sampled scalar is recomputed at its reported version: bit for bit by the engine, and approximately by another implementation. |
| Bit-identical fronts | Device processes' digests, and each request's chain hash, equal the replay. |
| Current reads | No version, checkpoint, export, history page or new search is older than an earlier response. |
| Refusals | Each has a retry-after, and no ack exceeds the staleness bound. |
| Note keys (new) | History pages return those of the committed upload. |
| Enrollment (new) | A token admits exactly its limit, and one secret for each id. A retry after a power loss gets the same credential, and a replaced one is rejected. |
| `set` and `revert` (new) | Each takes effect once, despite late duplicates. The replay applies them, and still gives every later bit. |
| Completions (new) | Each probability is that of the reported version and weights, also from a cached prompt. |
| No text on a server | No file of a server or of etcd contains an upload. |

The audit's observer waited for the optimizer states before it returned a member's result, which hid the new order of the vote. It no longer does. The audit's devices uploaded only float16.

## The audit

`python -m tests.promise_audit SUITE`. The suites `file-systems`, `streaming` and `enrollment` put each server on its own ext4 image, so a power loss discards unsynced writes.

| Commit | Suite; seed | Steps | Result |
|---|---|---|---|
| `a2f3cc0` | `disks`; 0 | 3,241 | Passed, unchanged. The reported stop at its start did not occur. |
| Before `c41ce09` | `file-systems`; 1 | | **Stopped.** Its servers were still compiling their kernels, and log nothing meanwhile. `run.sh` compiles first. |
| `c41ce09` | `file-systems`; 1. Power losses, EIO on two and on all disks, a frozen disk, full disks | 3,083 | Passed |
| | `streaming`; 2. Two servers destroyed, or a power loss, while only the coordinator has the states | 4,452 | Passed |
| | `enrollment`; 3 | 1,977 | Passed |
| `205c452` | `steering`; 4 | 3,980 | Passed |
| | `24-servers`; 5 | | **Stopped.** On five shared cores, the servers had not all started after 120 s. The suite now allows 360 s. |
| Before `f26d629` | `links`; 6 | 3,053 | Passed |
| | `24-servers`; 7 | 3,550 | Passed, but see below |
| `adef24a` | `operations`; 11. `history`; 12. `float32`; 13 | 2,458; 5,969; 3,642 | Passed |
| | `handover`; 15. `replacement`; 17. `random`; 18 | 4,710; 5,441; 3,256 | Passed |
| | `old-disks`; 14 | | **Failed, and its record was not checked.** `withhold_all_copies` expects the pool to wait. The remaining server had just written the whole version, so the pool continued. The scenario now runs first. |
| | `slow`; 16 | 4,780 | **Failed:** two scenarios timed out, at a load average of about 60. The stalled server was evicted instead of demoted. Every check of a promise passed. Not repeated. |
| The deferred minus passes, before `a1af6b6` | `streaming`; 21. `reference`, with its overload; 22 | 4,847; 1,857 | Passed |
| `90606e4` | `old-disks`; 31 | 1,979 | Passed |
| | `large-rounds` | | **Not run** |

**24 servers on about five cores evicted one or more running servers about eight times a minute,** as "failed or unreachable", also between faults. With unchanged servers, the record checker saw one such eviction in its first run of four minutes,
during the restart of a zone. So the observer's writes and the lack of CPU time are the likely causes; 1863 may have added to them.

## The record checker

It runs unchanged servers under 28 kinds of faults, and ends with `verify --deep`. Its copy was adapted to `int14_10`, note keys, adapters, `set` and `revert`.

| Commit | Pool | Faults | Steps | Result |
|---|---|---|---|---|
| `a2f3cc0` | 7 servers in 3 zones | 23 | 15,596 | **Failed** two limits that assume float32 passes. The largest errors were 0.0006 in a loss and 0.018 standard deviations in a scalar, against the manual's 0.12. Passed with that limit, and 0.01 for a loss. |
| | 5 in 2 zones, with adapters | 19 | 12,318 | Passed |
| `adef24a` | 6 in 3 zones, a staleness bound of 4, 23 `set` and 3 `revert` | 14 | 12,283 | **Failed** the new check of `set`, which also counted another client's budget changes. Passed without those. |
| | 4 with Pythia-14m, overloaded by 1,500 devices: 21,144 refusals as `overloaded` | 12 | 5,042 | Passed |
| | 24 in 3 zones | 9 | 9,051 | **Failed** the limit of 120 s for a rejoin: 1863. All other checks passed. |
| Before `a1af6b6` | 24, with partitions only: without and with the fix of 1863 | 1; 3 | ; 859 | Showed 1863; passed |
| `90606e4` | 24 in 3 zones | 7 | 3,466 | Passed |

The audit's new encoder briefly made its decoder fail on scale index 255, which a unit test uses. Commit `205c452` corrected that.

## Fault schedules

5,000 schedules passed, and none failed. Seeds 0 to 449 ran twice, with instant and with lossy pings, so 4,550 seeds were different. Three further batches were stopped unfinished, without a failure.

| Commit | Seeds |
|---|---|
| `a2f3cc0` | 0 to 1,499 |
| `205c452`, with `revert` | 0 to 449, and 1,500 to 3,199 |
| `90606e4` | 3,200 to 3,949, 4,000 to 4,249, and 4,800 to 5,149 |

## The reproductions of 0.3.0's bugs

All ran on `a2f3cc0`. The `recovery`, `known`, `record` and `frontend` groups, and each script that failed, ran as copies with `create-pool --min-copies 2 --min-zones 1`, which is 0.3.0's behaviour.

| Scripts | Outcome |
|---|---|
| 68 of 90 | Passed at once. |
| 11 | Stopped, or showed "no acks", under the default policy. Passed with the lower one. `hung_zone_stops_pool` took two runs, probably because another script had its ports. |
| 8 | Needed another change, with the same check, and passed: new file names, secrets that `prepare` no longer writes (three), HAProxy's `maxconn`, a lock that a child now holds, `int14_10` for `int8`, and the highest momentum that `prepare` accepts. |
| `upgrade_loses_optimizer_state` | **Shows its symptom:** 7 of 10 tiles had a state. Release 0.2.0 never wrote the others. The changelog requires a backup for that, which the script omits ([0510](bugs/0510-optimizer-state-in-an-upgrade.md)). |
| `forwarded_requests_queue_without_refusal` | **Showed its symptom twice** on saturated cores: 20% of the requests took 5 to 6.3 s. A third run, on free cores, had none above 4.0 s. |
| `absent_site_forgotten` | **Not run.** It takes 30 to 60 core-minutes. |

## Earlier fixes

| Fix | Attempt | Result |
|---|---|---|
| [1601](bugs/1601-old-heartbeats-counted-as-a-read-quorum.md) | 100 simulated pools of 3 to 10 lose a majority at random times, with paused survivors and delayed pings. Each survivor reads throughout. | Held |
| 1642 | 100 simulated zones stop with random skews, while the other zone loses power and then its disks. | Held. An earlier run ended at its time limit, without a failure. |
| 1683 | A modelled server measures a speed that is 5 to 300 times too low, at three loads. | Held: it regains its share within 40 s. |
| 1750 | Renewals and resets around a restore | Two faults: 1861 |
| 1751 | 40 random sequences of additions, removals, restarts and replacements | Two faults: 1860 |

## Tests that had become weaker

Each change since `df43d63` to an existing fault, simulation or admission test was compared. The figures are of the scheduling model.

| Test | Finding | Now |
|---|---|---|
| A failed server's devices: 69 refusals instead of 0 | They are overflows, which the device sends elsewhere at once. On time for three seeds: 86, 75 and 78%; without overflows 83, 73 and 74%; at `df43d63` 85, 80 and 81%. **So a failover is a little worse than before.** | At most 2.5% instead of 3%, and 84% on time |
| A slow server: 245 instead of under 50 | Also overflows. On time: 99.2%, against 97.9% without them and 97.8% before. | At most 2.5% in all |
| Acks of 8.8 s with commits of 4 s | Not weaker: that case was expected to fail before. | Unchanged |
| The end of an overload | All steps are on time 10 s later than before, since a refused device waits twice as long (1681). | Not restored |
| An unreachable server | The test had gained a warm-up. It counts only the redirects to that server; all redirects are 34 instead of 6. | Also runs cold |
| An overloaded server gives no grant with an ack | A turn now has several steps, so the assertion fails. | Not restored |
| Instant pings below seed 800 | No reason remained. | Lossy in every schedule. The scripted scenarios keep instant ones. |
| Five tests that now wait for, or create, a precondition | Their assertions are unchanged. Four pass without the addition; `test_damaged_snapshot_does_not_count_towards_the_watermark` then loses a member. | Unchanged |

## The time after a partition heals

[1560](1560-streaming-rounds.md) blamed streaming for 4.6 s instead of 1.5 s until the next commit. **Streaming is not the cause.** Over 12 seeds and 15 partitions, the longest time was 4.2 s at `df43d63` and 4.4 s at
`a2f3cc0`. For that test's partition, the seeds gave 1.0 to 4.0 s before and 1.1 to 4.0 s after. Its own seed moved from 1.2 to 3.9 s.

The simulated partition loses a round's messages for good, and a round counts as stalled only once *every* member with an open round has waited 2.1 s. A member that missed the round's opening opens it at its first step, with a new timer.
The round then advances a little, which restarts all timers, before it stalls again. Repeating a round as soon as an expired member is heard again should remove the wait after a long partition. That was not built.
