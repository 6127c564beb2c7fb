# A third independent check of the promises

**Problem.** The [second check](0190-second-independent-check.md) ended with a failed run. Since then, members drop steps, are demoted and
evicted, copy the history before they join and fence a restored etcd; weights decay; and devices use an int8 front. This check and its
verdicts are model-labelled: they are by a language model that wrote none of the package. No person has reviewed them.

**Method.** `tests/promise_audit/run.sh DIRECTORY SEED REFERENCE_JOB`, with a newly prepared job. The eight earlier suites keep their
scenarios, timeouts and tolerances, but run in three groups, since only 14 shared cores were free. Two suites are new:

- `slow`: 8 servers with `target_round_seconds=0.3`. One shares a core with CPU hogs during bursts of uploads. Then one is stopped for 0.3 s
  of every 0.33 s until it is evicted, and it must return by itself.
- `history`: 7 servers with `horizon_tokens=100_000`. Each zone is destroyed as soon as the previous one serves again, and no copy of the history
  proceeds until a joiner reports that it needs one. Then etcd is restored to a backup that matches one zone's disks.

The counts are from seed 12, with 78,488 requests and 32,218 steps. The checks of 0190 passed too.

| Promise | Evidence |
|---|---|
| P1: each gradient is applied once | 30,386 multiplicities are within 0.068 of 1. The limit is 0.5. |
| A dropped step leaves no trace | 13,188 members' gradients have the bits of the package's engine on exactly their committed steps. Members dropped steps in 3 rounds. |
| Demotion and eviction | 51 recomputed rounds had a demoted member, at all three levels, within the documented limits. No optimizer state was reset. |
| Servers may be replaced as fast as they serve | A joiner waited in `copying_history`. The final history has no gap, and every server has the pinned checkpoint. |
| The fence | All 7 servers exit, the 3 stale ones too, and nothing is acked. `recover-metadata` loses no acked step. |
| Weight decay | The checker derives it from token counts, and reproduces every checkpoint and export bit for bit, also past the horizon. |
| The int8 front | 2,087 uploads are within 2.3% of float32 passes of the replayed front. The seed's direction has a coefficient within 0.007 of 1, and the front's updates within 0.024. |

**Can it fail?** In every 12th round, the checker now also loses and doubles each member's shortest step. It found all 1,856. Int8 fronts
with no updates, doubled updates or a wrong seed each failed the check of uploads. One lost update of an int8 copy is below its rounding error.

## Every run

| Seed | Commit | Result |
|---|---|---|
| 1 | Drafts, on 2 cores | `history` timed out twice, and `slow` was cancelled. The first draft also delayed the one-record comparison that precedes a catch-up, which stalled the pool's rounds. In the second, servers took up to 55 s to start. |
| 11 | `b99fee0` | Exit code 1, at a load average of up to 100. The reference pool did not finish its setup in 120 s. The eviction took 76 s, so the return, after 77 s more, exceeded the timeout; they are now two scenarios. The fence's scenario expected a message that the manual does not promise, so that suite's record was not checked. |
| 11 | `0b6d4d6` | Exit code 1. No step was dropped, because the burst's devices ignored their first ack and never uploaded again. The other nine suites passed. |
| 11 | `a5e8e18` | Exit code 0. |
| 12 | `c729b64` | Exit code 0. |
| 13 | `4442c31` | Exit code 1. On less busy cores, the reference pool acked all 400 steps of the overload burst, each within 2.1 s of its upload, so that scenario saw no refusal. Every other scenario and check passed. The burst is unchanged, so it can fail again on an idle machine. |

No check of a promise failed in any run, and no tolerance changed. A seed fixes the faults' choices but not the rounds' contents, so seed 11 does not repeat
the step that failed before; [0232](0232-review-of-clipping-and-the-int8-front.md) replays that step. On a busy machine, the reference pool's
setup took up to 109 s of its 120 s in a passing run.

## Changed fault tests

0230 and 0232 cover the earlier changes.

| Change | Verdict |
|---|---|
| A doubled gradient is injected only into a computation of at least 2 steps | As strict: the assertions are the same, and normalization cancels the doubling of a round's only step. |
| The TypeScript client is compared with the float32 graph | As strict for that client. This audit compares the int8 graph with the same one. |
| The abort test has its 6 servers again; slowdowns no longer displace faults; a server's own exit no longer counts as a detection | Stricter. |
| Paced load may take 50 rounds in 10 s, not 25 | Looser, as the shorter wait intends. It takes 47, and 83 without pacing, so the test can still fail. |

**Not covered.** Loss of unsynced writes, packet loss, more than 8 servers, mixed CPU types, load balancers, proxies and upgrades. Dropped
steps are required only of the tiny model.
