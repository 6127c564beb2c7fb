# The audit for the new rounds

**Problem.** The [audit](0231-third-independent-check.md) exited 1 on an idle machine, because 400 steps were no overload. Its observer and checker
also described the earlier rounds, optimizer and checkpoints. This adaptation is model-labelled, and by the author of 0320, 0321 and 0323, so it is
no independent check of those.

**Method.** `tests/promise_audit/run.sh DIRECTORY SEED REFERENCE_JOB`. It needs about 20 GB of disk.

## Changes

| Part | Before | Now |
|---|---|---|
| Overload | 400 steps; one must be refused. | 900 steps on servers that share two cores. They must be at least 4 rounds of tokens, some must be refused and some acked, and none may go unanswered. Their timeout is 60 s, not 5. |
| P1 | A reported reset of the optimizer state was accepted. | Every sampled update has the bits that the previous committed update and its gradients give, whatever failed between them. |
| P2 | One version a round | Each step is recomputed at the version that it reports. A forced backlog produces steps of the previous version. |
| P4 | The average | Also the live weights of checkpoints and exports, bit for bit. After a rollback of all disks, no checkpoint is served until `confirm-access`. |
| History | One open segment | Segments of 256 steps, which must end in three files and two zones. Every replaced zone must wait for its copies. |
| Slow servers | A stalled server is evicted and returns. | That level is gone. The starved server is stalled until it loses its steps, and must compute again by itself. |
| Compressed tiles | | An update may differ by 0.5 of its norm, since four levels alone give 0.34. A momentum may differ by half a level. Other tolerances are unchanged. |
| Setup | 120 s in all | 120 s for the start, and 120 s for the first rehearsal |

## Runs

All were on a machine with a load average of 30 to 90, with two or three suites at a time.

| Suite and seed | Result |
|---|---|
| Drafts, seed 1 | `float32`, `slow`, `history`, `operations`, `disks`, `links` and `old-disks` passed. In `slow`, two mildly late servers held both demotions, and a stalled one went undemoted for 90 s; the policy has since changed. |
| Defects of the drafts | The first burst's requests timed out after 5 s. The reference pool's setup took over 120 s. The observer missed a new argument. `slow` had no step of the previous version. An etcd member got SIGHUP, apparently when the launching shell ended. `random` and `replacement` were deleted before their checks. |
| `reference`, seed 1, after `04e74c1` | **Failed.** The scalars correlated 0.948 with float32, against the required 0.98. Each had the engine's bits at its version. Two ill-conditioned steps of one round after the overload caused it ([0280](0280-fewer-multiplications.md)). |
| All ten, seed 21, at `3c053a7` | Exit code 0: 98,322 requests, 36,090 steps and 44,041 updates compared bit for bit. Multiplicities were within 0.13 of 1, and every planted error gave at least 0.95. The burst got 848 refusals and 52 acks, and the reference scalars correlated 0.991. |

The last run was not a retry after a fix: nothing had changed int8's error on those steps, which still correlate 0.92 with all forward products
in 8 bits. The `reference` suite can therefore fail that check again.
