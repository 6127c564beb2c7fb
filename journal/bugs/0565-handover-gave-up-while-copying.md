# The handover gave up while the others were copying

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** When most of a pool stopped, each server exited after 20 s. Erasing those disks lost history.

**Cause.** The limit was meant to keep a stop of all servers in turn from moving the history to the last one (0371).

**Fix.** The 20 s now count from the last progress of the staying servers. Two tests asserted that history stayed behind. They now assert
the same limit and warning with servers that cannot copy. A model-labelled second check judged them weaker: the assertion that not all
segments move to the last servers is gone, and a stop in turn may take 5 s more for each segment. Both follow from the cost below.

**Test.** `tests/simulation/test_history_handover.py`, `test_erasing_most_of_the_stopped_pool_loses_no_history`.

**Cost.** Stopping all servers one after another copies the history to the last ones, as far as it fits. Signalling the remaining servers
ends the wait at once.
