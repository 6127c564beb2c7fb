# The second independent check for release 0.4.0

**Problem.** The fixes of [the first check](1862-the-check-for-release-0-4-0.md) had no check of their own, and it left some runs undone. Admission, failover, the coordinator's selection of steps, the transport, the kernels,
`revert` and the completions' threads changed afterwards. This check is model-labelled: it is by a language model that wrote none of those changes. No person has reviewed it, and nobody has checked its own three fixes.

**Result.** No run lost an acked step, or gave a wrong scalar, front, checkpoint or completion. One device bug skipped notes, and two bugs cost time. All three are fixed.

| Bug | Found by |
|---|---|
| [2082](bugs/2082-a-removal-hid-an-equal-new-note.md): a replacement never trained a new note that equalled a removed one | Random sequences against a model of the passes |
| [2081](bugs/2081-a-starved-server-evicted-its-peers.md): a starved server had its healthy peers evicted | The audit's `slow` suite |
| [2083](bugs/2083-a-rarely-used-link-stalled-the-pool.md): a failed link that few rounds used stalled the pool repeatedly | Fault schedule 11006 |

The promises and their checks are those of 1862. Other work shared the cores, at load averages of 20 to 200 on 32, so no time here is a measurement. **Final** below is the source of `67168176`, which has all three fixes.

## The audit

| Commit | Suite; seed | Steps | Result |
|---|---|---|---|
| `a9fc113e` | `slow`; 41 | 5,630 | **Timed out:** the stalled server was evicted instead of demoted, which showed 2081. Every check of a promise passed. |
| | `large-rounds`, with `verify --deep`; 42 | 1,618 | **Failed** one of 84 completions: see below. All else passed. |
| `f640529d` | `slow`; 43 | 3,079 | Passed, at a lower load. It evicted no server, so it is no evidence for the fix of 2081. |
| Final | `24-servers`; 51 | 3,626 | Passed |
| | `reference`; 52 | | **Timed out** after 120 s of its first training, at a load average of 137. Its record was not checked, and it was not repeated. |
| | `steering`, `file-systems`, `links`, `operations`; 53 | 3,630; 3,086; 2,965; 2,443 | Passed |
| | `streaming`, `enrollment`, `random`, `disks`, `handover`; 54 | 4,103; 1,707; 2,516; 3,467; 4,474 | Passed |
| | `history`, `replacement` | | **Stopped unfinished** for lack of time. No scenario had failed, and no record was checked. |
| | `old-disks`, `float32`, `slow`, `large-rounds` | | **Not run** on this source |

**The completion was right, and the checker wrong.** Its log-probability was 5.8e-4 from PyTorch's float32, against a limit of 1e-4. Against float64, the pool's error was 5.3e-5 and PyTorch's 6.3e-4; the adjacent versions differ by 0.7.
The checker now uses float64, with the same limit. All 84 completions of that record are within it.

## The record checker

Unchanged servers, ending with `verify --deep`. Half of the uploads are float16, and one device process is release 0.3.1. The copy has 1862's limits. It also repeats `set`, a save, a `revert` with late duplicates, and deletions,
and compares each saved checkpoint before and after.

| Commit | Pool | Faults | Steps | Result |
|---|---|---|---|---|
| `a9fc113e` | 5 servers in 3 zones; 7 reverts | 10 | 5,620 | Passed |
| | 4 with Pythia-14m and whitened adapters; 6 reverts | 10 | 5,601 | Passed |
| | 3 with Pythia-14m | 9 | 7,850 | **Failed** the limit of 10 s between acks, with 11.9 s. The checker's own event loop had stalled: none of its timeouts fired for 10 s. All else passed. |
| Final | 3 with Pythia-14m, and 1,000 more devices | 6 | 8,974 | Passed, but with only 3 refusals as `overloaded`, so it was no overload. |
| | 3 with the reference model, and 700 more devices; no commands. 3,168 refusals as `overloaded`, 484 stale steps | 8 | 3,731 | Passed |
| | 4 with Pythia-14m and whitened adapters | 12 | 11,837 | Passed |
| | 24 in 3 zones | 11 | 4,808 | Passed |

Against float64, the largest error of a sampled scalar was 0.003 standard deviations, and that of a loss 0.0006.

## Fault schedules

**2,812 schedules with new seeds ran, against a goal of 5,000; the time ran out. One failed.** The batch from 10000 has steering in every schedule, and the others in even seeds.

| Commit | First seeds of the batches | Schedules | Failed |
|---|---|---|---|
| `f640529d` | 10000, 11000, 12000, 13000 | 663 | 11006, which is 2083. It fails on `a9fc113e` too. |
| `f2aa222a` | 14000 to 17000, in steps of 1,000 | 102 | None |
| That, with the first design of 2083's fix | 20000 to 22000 | 112 | None |
| Final | 30000 to 36000, and 40000 to 49000 | 1,935 | None |

## The reproductions of 0.3.0's bugs

All 90 ran on `a9fc113e`, most of them as copies with `create-pool --min-copies 2 --min-zones 1`. In the end, 88 passed. The seven scripts on mishandled inputs passed unchanged.

| Scripts | Outcome |
|---|---|
| 75 | Passed at once. They include `absent_site_forgotten`, with gaps of 0.7 and 2.4 points against a limit of 4. |
| 4 | Stopped, or had no acks, under the default policy. Passed with the lower one. |
| 6 | Needed another change, and passed: secrets (two), new file names, a moved module, more cores, and a lock that a child now holds, which was then paused too. |
| `forwarded_requests_queue_without_refusal`, `long_step_stalls_pool`, `token_budget_bypasses_queue_limit` | On saturated cores, **the first two showed their symptoms,** and the third stopped twice because the members changed. Each passed once on `f640529d`, alone on three cores. |
| `upgrade_loses_optimizer_state` | **Shows its symptom,** as in 1862: release 0.2.0 never wrote the state of 3 tiles in 10. The changelog's procedure has a backup for that. |
| `slow_downloads_exhaust_descriptors` | **No verdict.** It needed new secrets, and then printed no result in 25 minutes, nor in 200 s on the final source. Its client's TLS handshakes are the likely cause; that was not established. |

## The fixes of the first check

| Fix | Attempt | Result |
|---|---|---|
| 1860 | 60 random sequences with two texts | 2082. After its fix, 50 pass, and 24 with an equal listed note skip no note. Those repeat a listed note's passes if an untrained equal note is removed, as the manual's rule says. |
| 1861 | A reading of the ledger's commands, and the `enrollment` suite, which has no restore | Nothing found |
| 1863 | Partitions in both pools of 24 | Every server rejoined within the limits. By reading, a connection attempt after a long partition still has too little time for a round trip of several hundred milliseconds. |

## Changed tests

Since `a9fc113e`, no existing fault test has another limit, timing or seed, and no promise is weaker. The simulated operator now also prepares a revert's log entry, which gives schedules with steering other courses.
One mutation of `test_invariants.py` patched a method that received messages no longer pass, so its test failed; it now patches the new one.

Two overload tests remain weaker than at `df43d631`.

| Test | Its earlier assertion | On `a9fc113e` |
|---|---|---|
| `test_refusals_end_with_the_overload` | Every step is on time from 10 to 20 s after the overload. | 99.5%, and 97.4 to 99.8% with four other seeds. All are on time 10 s later. |
| `test_overloaded_server_refuses_at_begin_and_enforces_the_retry_after` | An overloaded server's ack has no grant. | It has one, since a turn has several steps. That test no longer checks that a turn ends. |
