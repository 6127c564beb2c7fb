# The order of the tests

**Problem.** A full run took 20.5 and 22.7 minutes on 12 workers, and 37 on a busy machine. The slowest tests of those runs show two times in which most workers do nothing:

| Time | Evidence |
|---|---|
| The start | A fresh clone has no compiled kernels. One process compiles and the others wait for its lock, so tests of a few seconds took 72 to 107 s, and 180 to 195 s on the busy machine. Each earlier release repeats that: four setups took 82 to 107 s. |
| The end | The simulation's schedules are collected late. Two consecutive ones took 174 and 254 s, and `worksteal` never takes a worker's last two tests. The second was still running at the end of another run. |

**Decision.** `tests/support/ordering.py` puts one test for each compilation, and then the long simulations, at the start of the workers' shares. The compilations run side by side while the
other workers simulate, and only short tests remain for the end. No test changed. `make test` now prints the 30 slowest.

| Option | Outcome |
|---|---|
| Compile before the tests | All workers then wait, instead of most. |
| One queue, longest first | It needs stored durations, repeats each module's pool on every worker, and runs all fault tests at the same time. Not built. |
| More workers | The fault tests have real timeouts, and the busy run failed 8 tests. Not tried. |

From those durations, the saving should be 1 to 2 minutes at the start and up to 5 at the end. That is an estimate: no full run had the new order when this was written.
