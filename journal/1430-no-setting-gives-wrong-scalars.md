# No setting gives wrong scalars

**Problem.** Four settings traded a promise for speed, and one code path had never run in its current form.

| Setting | Gain | What it broke |
|---|---|---|
| `uses_int8_passes`, `precision = "int8"` | 2x | One scalar in 300 was off by more than a standard deviation (0654). |
| `precision = "bfloat16"` | 1.4x | 50 of 9,000 scalars were off by more than 0.3 (1301). |
| `uses_midpoint_gradient` | 1.3x | The scalar was no loss difference, which P2 promises. |
| `uses_sampled_gradients` | 1.03 to 1.1x | A token did not contribute to every weight. Its recomputation cost 3% even when it was off (0420). |
| `SPLITTUNE_AMX` | Unknown | No available CPU could test it. |

**Options.** A warning leaves the wrong answers, and no detector of ill-conditioned steps works (1301). Refusing stored jobs would strand their pools.

**Decision.** All five are deleted; `experiments/removed/inexact_arithmetic.patch` restores them. `job.toml` and the pool's stored settings are migrated when they are
read, so a job that has one continues with the default arithmetic. `prepare` refuses them. Every product now goes through `kernels/products/dispatch.py`, which calls
one module for each operand type. A layer's inputs are packed for the weight gradient in the forward pass, and 7-bit weights are rounded directly instead of halved.

**Check.** Seeded rounds of five architectures, with degenerate uploads, keep the bits of their scalars and losses, and with `precision = "float32"` of their gradients.

**What failed.** The first version clipped a gated MLP's output gradients in place. They are also the residual stream's, and the deleted row selection had made the copy as a
side effect. Rounds of ordinary steps kept their digests, because nothing in them is clipped. The test of a clipped step's linearized scalar found it.

**Tests.** `test_stored_job_with_inexact_arithmetic_opens_with_the_default`, `test_new_job_cannot_select_inexact_arithmetic` and
`test_pool_that_started_with_inexact_arithmetic_continues_with_the_default`.

**Cost.** A job that used these settings loses their gains. The kernels shrink by 1,200 lines.
