# What each mechanism of the rounds gains

**Problem.** `replication/rounds/` should be smaller than the 1,296 lines of 0.2.0. **It has about 1,470, so the target is missed.**

`python -m experiments.scheduling.round_ablations` disables each optional mechanism alone. The table has the steps that 40 devices commit in the 15 virtual seconds after
one of 8 members slows down, with one seed. It is a simulation, not a run on real servers.

| Without | The coordinator sends 0.4 s late | Another member, 0.2 s | 0.4 s | A member computes 15 times slower |
|---|---|---|---|---|
| Nothing | 1,008 | 1,324 | 1,324 | 526 |
| Any demotion | 247 | 1,219 | 1,219 | 526 |
| The demotion `NO_STEPS` | 956 | 1,219 | 1,219 | 526 |
| Reports of arrival times | 247 | 1,324 | 1,324 | 526 |
| Leaving a member out | 263 | 497 | 289 | 650 |
| The deadline | 1,006 | 1,324 | 1,324 | 462 |

Every mechanism gains in some column, so none was deleted. `NO_STEPS` gains least, 5 to 9%, although the simulation lacks its main effect, which is to send devices elsewhere.
It takes about ten of these lines. Even deleting all demotion would hardly reach the target, and a slow coordinator would then cost three quarters of the rate.

Leaving a member out loses 19% in the last column. The likely cause is that simulated devices keep choosing that member, whose work is then discarded. We did not investigate it.

Reusing an aborted round's computation is measured in [0372](0372-rounds-after-a-failure.md).
