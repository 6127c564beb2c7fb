# The final audit of release 0.3.0

**Problem.** The [last audit](0401-audit-for-release-0-3-0.md) preceded row sampling and the last changes to the rounds. None of its parts required a round large enough
for that sampling, and none ran `verify --deep`. This one is model-labelled: it is by a language model that wrote nothing in `src/`
([0460](0460-review-of-row-sampling-amx-and-the-last-round-changes.md)). No person has reviewed it.

**Method.** `tests/promise_audit/run.sh DIRECTORY SEED REFERENCE_JOB` on a copy of the commit, with a job of Pythia-70m and 4,096 tokens from Banking77.

The `large-rounds` suite is new. It runs the reference job with rounds of 1.5 to 4 s, and uploads bursts of 6,144 tokens to one server, until three of the members' batches had
4,096 tokens. The coordinator is killed during the first burst. `splittune verify --deep` must then repeat every round. In every suite, the checker now also recomputes
each round of 4,096 tokens, and plants a lost and a doubled gradient in each batch of that size. No existing tolerance or timeout changed.

## Every run

| Commit | Seed | Result |
|---|---|---|
| `7367586` | 41 | **Stopped after 6 minutes.** It had 4 cores for three pools, instead of 14, and the start of `reference` exceeded its 120 s. The scenarios that `slow` and `handover` reached had passed. |
| `7367586` | 42 | A draft of `large-rounds`, alone on 4 cores: exit code 0. Deep verification repeated 2,404 steps. Its bursts took 99 s, so its two new scenarios now have 240 s instead of 120. |
| `ae6fd64` | 43 | The 11 earlier suites, one at a time on 4 cores: exit code 0 for each, with 102,241 requests and 39,520 steps. |
| `48733e2` | 44 | **Exit code 1.** Every check of a promise passed in all 12 suites. `large-rounds` lacked one required kind of coverage: no recomputed round had overlapped its parent. |
| `2b53eed` | 45 | **Exit code 1.** No check of a promise failed, and `large-rounds` passed. In `float32`, the scenario `submit_backlog` timed out, so its four later faults did not run. |
| `5d3ae5d` | 46 | **Exit code 0** in all 12 suites, with 101,342 requests and 39,873 steps. |
| `5d3ae5d` | 44, 45 | The two corrected suites, with the seeds that had failed: exit code 0. `large-rounds` had 1,537 steps, and `float32` 3,665. |

Both failures were scenarios that reached their required state only by chance. Each requirement and timeout stays, and the scenario now causes that state.

| Seed | Cause | Change |
|---|---|---|
| 44 | The new suite's rounds start 1.5 s apart, so they rarely overlap. One had with seed 42. | `2b53eed` delays its commits by 2 s, and repeats the bursts until a large batch has overlapped its parent. The suite also waits for a recomputed rehearsal step, and recomputes every fourth round instead of every twelfth. A model-labelled second check found it as strict. |
| 45 | `submit_backlog` needs two rounds with steps of the previous version, and got one in 120 s, while the pool acked about 100 of its steps a second. With the same `src/`, seed 44 took 20 s. Such steps need an update that arrives after the next round has begun, which a tiny model's seldom does. | `5d3ae5d` delays the updates by 0.2 s during that scenario. It then took 12 s in a rehearsal with seed 1. A model-labelled second check found it as strict. |

## The manual's commands

At `ae6fd64`, the README's section "Your own notes" ran as written, except for `make install`. Held-out accuracy rose from 6.1% to 76.7%, and the completion was the stated one.
On the same pool, `status`, `limit-site`, `revoke` (also with a misspelt site and id), `pin`, `backup`, `issue-balancer-certificate`, `rotate-certificate`, `export --pinned` and
`prepare --previous-job-directory` gave the results that `docs/operations.md` states. The pool resumed after a stop. The steps that need SSH and systemd were only read.
