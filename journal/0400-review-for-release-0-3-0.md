# A review of the rounds and of the last changes before 0.3.0

**Problem.** Only their authors had read the round logic and the latest kernels. This review is model-labelled: it is by a language model that wrote
none of them. No person has reviewed it.

**Scope.** All of `replication/rounds/`, and the changes to `src/` and to existing tests from `2657c0b` to `b7503ad`. Unchanged kernels were read only
where a change calls them. [0401](0401-audit-for-release-0-3-0.md) has the audit.

## Findings

No wrong result, lost acked step, leak, race or hang was found.

| Finding | Evidence | Outcome |
|---|---|---|
| A server that gets SIGTERM before it has caught up does not hand over its history. `30730d3` had also removed its warning. | In simulation, the three holders of a segment restarted, stopped and logged no warning, while no other disk had it. | `b7503ad` restores the warning, with a test, and the manual states the limit. Such a server still does not wait. |
| A waiting server writes its version from memory only with 12 free bytes a weight, although a snapshot takes about 9. That holds even if no durable copy is left. | From reading `rescue.py`; not reproduced. | Left. The write before an exit has no such condition. |
| The fault schedules' disks always have spare space, so a long run never deletes superseded entries. Only `test_log_size.py` does. | Seeds 0 to 999 with `get_free_bytes` returning 0: 69,269 versions and 4,698 epochs. | All passed. |
| A sparse row of the head could overflow its 159 entries, or be biased. | Rows with 33 labels, 37 to 50,277 columns, and flat to saturated logits had at most 129 entries. Up to 4,096 columns, sums held to 2e-7. | With 50,277 columns, a row can have one sample too many or too few, which is 1% of its sum. That is far below the sampling noise. Left. |

## Changed tests

| Change | Verdict |
|---|---|
| `d9b4c6c`: history tests first wait until an empty server cannot replay the job | As strict. Seeds, timeouts and assertions are the same. With `must_copy` forced to False, all three cases of the join test fail. |
| `9a47902`: a cheaper event loop, and no statistics in long runs | As strict. Faults and checks are the same, and no digest or round reads the statistics. Timers with equal times now run in order of creation, so a seed may give another interleaving than before. |
| `ca4a22c`: the int8 swap test bounds the deviation of 2,000 errors instead of the largest of 20 | About as strict. The old test had failed without VNNI. With VNNI, the deviation is 0.0244 at `2657c0b` and 0.0242 now, against a bound of 0.0276. The old bound held for only 41% of the old kernels' groups of 20 steps, and its seed left them a margin of 47%. No single error is bounded any longer. |
| `test_invariants.py` ignores `LookupError` instead of `IndexError` | As strict: an ignored error does not count as a detection. |
| `test_staging.py` and the simulated queue follow the removal of `is_draining` | As strict. Stale steps start at a shorter queue. |
| Overlap, frames, byte ranges, gradient and update sizes, scalar fidelity, and the audit's compressed tiles | Stricter: they add cases or bounds. |
| Encodings, settings, session table, rehearsal and the scheduling model | They follow renamed interfaces. The model's new costs default to 0. |

### The slow member's count

`test_slow_computation_is_truncated_and_its_steps_commit_later[4]` requires 5 truncations or omissions in 10 rounds. It counted 4 with
`_COMPUTE_ROUNDS = 0.72` ([0340](0340-filling-the-idle-cores.md)). These are seeds 0 to 9 at `37c3414`:

| `_COMPUTE_ROUNDS` | Counts | Seeds below 5 | Period, s |
|---|---|---|---|
| 0.6 | 4 to 9 | 1 | 0.11 to 0.17 |
| 0.7 | 4 to 6 | 5 | 0.11 to 0.15 |
| 0.72 | 4 to 6 | 3 | 0.11 to 0.15 |
| 100, which disables the deadline | 0 | 10 | 0.43 to 0.58 |

It hides no fault. In seed 0's plans, the slow member was truncated or left out whenever it had more than 3 steps. After two omissions in a row it sends
its devices elsewhere, so the next rounds have nothing to truncate. But the test passes by its seed, with no margin, and its bound of 0.5 s on the period
holds for half of the seeds without any deadline. A bound on the member's steps in each plan would be a better test. It is unchanged.
