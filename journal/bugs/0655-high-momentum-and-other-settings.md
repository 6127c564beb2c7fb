# Accepted settings that did not train

**Found by** an independent, model-labelled test of the workflow. With `momentum = 0.999`, a bias moved by millions. `token_budget = 10**20` ended every server.

**Cause.** Adam's second moment decayed by a fixed 0.95. With a momentum above its root, the ratio of the moments grows exponentially while a gradient is 0, as small ones are in int8.
Most settings had no upper limit.

**Fix.** The second moment decays by the larger of 0.95 and the momentum, which bounds the update in existing jobs too, and leaves the default's bits unchanged. `job/setting_limits.py`
limits a new job's values. A stored job keeps its wider ranges, so that it still opens.

**The first limits were too wide.** On Pythia-14m, where 500 default steps end at a loss of 0.98, a later independent test got about 5 with `epsilon = 0.01` or `step_ratio = 10`. At today's
limits, `epsilon = 1e-4` gives 0.98, `step_ratio = 1.25` gives 1.09, and `epsilon = 0.002` gives 1.14 with the warning `noisy_scalars`.

**A lead that did not reproduce.** Valid settings might reach the update of 1e6 at which every owner exits. With both fixes, updates stay below 10 at the extremes of all accepted values.

**Tests.** The last two in `tests/engine/test_optimizer.py`, and `test_setting_that_cannot_train_is_refused`. **Cost.** `prepare` refuses values that it accepted, also if a successor inherits them.
