# Accepted settings that did not train

**Found by** an independent, model-labelled test of the workflow. With `momentum = 0.999`, a bias moved by millions. `token_budget = 10**20` ended every server.

**Cause.** Adam's second moment decayed by a fixed 0.95. With a momentum above its root, the ratio of the moments grows exponentially while a gradient is 0, as small ones are in int8.
Most settings had no upper limit.

**Fix.** The second moment decays by the larger of 0.95 and the momentum, which bounds the update in existing jobs too, and leaves the default's bits unchanged. `job/setting_limits.py`
limits a new job's values. A stored job keeps its wider ranges, so that it still opens.

**A lead that did not reproduce.** Valid settings might reach the update of 1e6 at which every owner exits. With both fixes, updates stay below 10 at the extremes of all accepted values.

**Tests.** The last two in `tests/engine/test_optimizer.py`, and `test_setting_that_cannot_train_is_refused`. **Cost.** `prepare` refuses values that it accepted, also if a successor inherits them.
