# The audit for release 0.3.0

**Problem.** The [last audit](0322-the-audit-for-the-new-rounds.md) was run by an author of the code, and preceded the history handover and the sampled
head gradients. This one is model-labelled: it is by a language model that wrote only one warning of the package ([0400](0400-review-for-release-0-3-0.md)).
No person has reviewed it.

**Method.** `tests/promise_audit/run.sh DIRECTORY SEED REFERENCE_JOB` on a copy of the commit, with a new job of Pythia-70m and 4,096 tokens from
Banking77. The machine had 32 shared cores and a load average of about 10 to 35. No scenario timed out.

The `handover` suite is new. All three holders of a history segment get SIGTERM while no copy proceeds. They must still run 25 s later while the
pool acks steps, and exit with code 0 once copies proceed. After their disks are erased, two copies and every record must remain.

## Every run

| Commit | Seed | Result |
|---|---|---|
| `6638a13` | 1 | A rehearsal of `reference` and `float32`. Both passed. |
| `37c3414` | 31 | **Exit code 0** for all 11 suites: 93,343 requests and 38,616 steps. |
| `b7503ad`, which adds that warning | 32 | **Exit code 1:** 94,627 requests and 38,863 steps. Ten suites passed, and `reference` had 12 failures. |

All 12 were NaN errors of the checker, in six comparisons of two tiles at version 348. That round had 24 tokens, and their
[sampled gradients](0352-sampled-head-gradients.md) missed the head's last 1,024 rows. The checker divided by those tiles' gradient norm of 0. The pool's updates and
states were finite, since its optimizer adds 1e-12 to the norm. The checker now does so too. The corrected checker passes that same record, with exit code 0.
No tolerance changed, and no scenario was repeated. Nobody else has checked that correction.

## Promises

The counts are from seed 31.

| Promise | Evidence |
|---|---|
| P1 | 55,540 acks equal the final history. 36,844 multiplicities are within 0.15 of 1, against a limit of 0.5. All 2,375 planted lost or doubled gradients were found. |
| Weights equal those of the same rounds without a failure | 52,356 updates, bit for bit |
| P2 | 36,860 scalars have the engine's bits at their reported version. The reference model's correlate 0.997 with an independent float32 computation, and 0.9935 with seed 32. |
| P3 | 368 fronts equal their replay, bit for bit. |
| P4 | None of 20,383 reads is older than an earlier response. 2,820 checkpoints have exactly their version's weights. |
| P5 | 41,428 acks are within the staleness bound, and every refusal has a retry-after. The overload burst got 813 refusals and 87 acks. |
| A stop hands over the history; replaced servers wait for its copies | The suites `handover`, `history` and `replacement` |
| No text or activations reach a server's disk | 19,379 files |
| Revocation, pause, pins, backup, restore, the fence, rollback detection and demotion | Their scenarios, as in [0231](0231-third-independent-check.md) and 0322 |

The burst of 0322 is stricter than the one that it replaced. It still requires a refusal, and also an ack, an answer to every request, and a load of at least
four rounds. Its requests may take 60 s instead of 5, so it does not bound a refusal's delay.

**Not covered.** Loss of unsynced writes, packet loss, full disks, more than 8 servers, mixed CPU types, proxies, upgrades, and a large model's encodings. No round
is large enough for the cap on the dominant directions' rate. Only 3 recomputed rounds had dropped steps, and 4 had stale steps. An ill-conditioned
step can still fail the required correlation of 0.98: [0350](0350-precise-queries-keys-and-start-token.md)'s method gives 0.974 on one sample.
