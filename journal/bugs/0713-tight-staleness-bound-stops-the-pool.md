# A staleness bound of 0 stopped the pool after an abort

**Found by.** An independent, model-labelled check of recorded requests.

**Symptom.** After an aborted round, every upload was `stale`, so no round started again.

**Cause.** The scheduler's oldest acceptable ticket came from its last take, which belonged to a discarded round. A member that reuses its
computation takes no steps, so nothing lowered it.

**Fix.** The runner reports each abort to the scheduler, which resets that value.

**Test.** `tests/server/admission/test_queue_limit.py` and `tests/simulation/test_admission.py`. On real processes, the pool continued in 5
of 5 trials; it had stopped in 3 of 5.

**Cost.** None.
