# A token budget bypassed the queue's limit

**Found by.** An independent, model-labelled check of recorded requests.

**Symptom.** With `--token-budget 100000` and 2,000 devices, 1,557 of 2,875 accepted uploads waited over 7 s. With paced devices, the rate
fell from 125 to 20 steps/s.

**Cause.** A member took its whole queue, and the steps that the coordinator deferred returned only at the commit, so admission saw an empty
queue. The pacer took that for a light load and spaced the small rounds, which lowered the measured capacity.

**Fix.** Deferred steps return with their verdicts. The part of a take that recent rounds did not admit counts as queued. A queue with
returned steps is not paced. The capacity is the mean over the size-limited rounds, and at least an equal share of the pool's rate.

**Test.** `tests/server/admission/test_queue_limit.py` and `tests/simulation/test_admission.py`. On real processes and a busy machine, 1 of
2,267 accepted uploads waited over 7 s, and 14 of 2,671 in a later run. None timed out, and the medians were 1.2 and 1.3 s.

**Cost.** In the model, 24 servers that share rounds of 12 steps refuse 0.1% of the steps at 60% of their capacity, since each measures few
steps.

**What failed.** The first fix had no equal share, so an idle server estimated almost 0. An independent, model-labelled test showed that a
rolling restart then cut the pool from 54 to 1 step/s. Its script now gives 38 to 54. A plain maximum of the two shares raised the median
wait on 24 modelled servers to 1.2 s, so the measured one counts less one standard deviation.
