# The advised `shrink` was refused while servers were exiting

**Found by.** A model-labelled review of [0881](0881-stopped-zone-leaves-one-zone.md), and reproduced on five servers.

**Symptom.** After the planned stop of a zone, the status advised `shrink --server-count 3`. The command failed with "stop the others first" until the
last stopped server had exited, which can take as long as its handover. Nothing was lost.

**Cause.** The advice counted the servers that stay, and the command all that run.

**Fix.** Once the stop of the zone is recorded, both use one list, without the servers that are leaving. Before that, they still count: the first version
accepted an earlier `shrink`, and the stop then paused the pool after all.

**Tests.** The last two of `tests/simulation/test_planned_stops.py`.

**Cost.** None.
