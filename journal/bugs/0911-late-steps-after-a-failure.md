# Over 1% of steps were late after some failures

**Found by.** A review of the failover test, which pooled its 99% over 36 seeds (0717). Four missed it alone.

**Symptom.** In those seeds the server failed with two rounds open, so the oldest steps had already waited 0.5 s.

| Cause | Fix |
|---|---|
| The scheduler noticed an abort only if a version was taken twice. A member that kept the computation of its only open round had no short rounds. | The abort itself starts them. |
| A step from the failed server queued behind newer ones. | During a failover it counts as 0.28 s older. |
| The first short round took 0.35 of the budget. | The rounds take 0.2, 0.3, 0.45 and 0.75. |

The model also discarded the oldest round's computation, which real members keep (0372). It can now do either. The table has the largest
late share of 13 runs, ten of which fail just before a commit.

| | Computed again | Kept |
|---|---|---|
| No short rounds | Not run | 4.66% |
| The former short rounds | 2.14% | 1.27% |
| With the new order | 1.91% | 1.27% |
| With the new sizes | 1.37% | 1.07% |
| With both | 1.27% | 0.91% |

None of 20 combinations of sizes and ages reached 1% in the first column. The margin in the second is small.

**Tests.** `test_steps_of_an_aborted_round_do_not_wait_for_the_whole_backlog` requires 99% of every seed with the computation kept, and still
of all seeds together without. `test_failure_at_any_phase_of_a_round_leaves_steps_on_time` failed at 9 of 11 phases.

**Cost.** Smaller rounds drain a large backlog later. In `experiments.scheduling.failover_latency`, the share on time falls from 98.5 to 98.3% at 8,000
steps/s, and from 97.4 to 97.1% in the partition. At 5,500 steps/s it rises from 99.5 to 99.6%.
