# A review of row sampling, AMX and the last changes to the rounds

**Problem.** Only their authors had read the changes after [0400](0400-review-for-release-0-3-0.md), and most kernels that changed between 0.2.0 and it.
This review is model-labelled: it is by a language model that wrote nothing in `src/`. No person has reviewed it.
[0461](0461-final-audit-of-release-0-3-0.md) has the audit.

**Scope.**

- Every change to `replication/` and `server/`, and to existing tests, from `b7503ad` to `7367586`.
- In full, every file of `engine/kernels/` that changed from `d1fa1db` to `7367586`.
- AMX was only read, because this machine has none. Its three tests are skipped here.

## Findings

No wrong result, lost acked step, race or hang was found.

| Finding | Evidence | Outcome |
|---|---|---|
| Writing the last copy of a version (`ce8fa41`) can fill every survivor's disk, and the pool then waits for space. The simulated disks only report little space, and their writes succeed. | A simulation whose writes fail at a capacity, with 2 seeds. 4 of 8 disks were lost at once. With 11 free bytes a weight, the pool continued before that commit and now waits. It waits with either rule at 8, 9.5 and 13, and continues at 20. With 4 of 12 disks lost, or 5 s without any network, it continues at all five sizes. | Left: the write protects acked steps. Reported for the manual. |
| A sampled microbatch adds nothing to the gradients of the norms that read the upload. | Their slope in the experiment below is 0. They have 2,048 of the reference model's 14.7M weights. | Intended. `docs/guarantees.md` now states it. |

## Row sampling

The reference model computed 100 steps of Banking77 after at least 2,300 exact tokens, with and without sampling, and with gradients in bfloat16.
The exact tokens' gradient was subtracted. Each column is one sample.

| | Base weights | After 60 rounds of 20 steps |
|---|---|---|
| Slope of the sampled gradient on the exact one, over the 17 matrices | 0.993 to 1.003 | 0.988 to 1.012 |
| Their cosine | At least 0.997 | At least 0.983 |
| Each step's multiplicity in the first two MLPs, by least squares | 0.86 to 1.14, mean 0.997 | 0.84 to 1.29, mean 1.005 |
| The same without sampling | 0.99 to 1.01 | 0.98 to 1.03 |

| Question | Answer |
|---|---|
| Does every acked step contribute? | Yes. Each segment keeps its first row and its large rows in every layer. The head and the attention inputs use all rows. |
| Is it unbiased? | Each selection is, given a uniform phase. A later clip sees the sample's variance and can shrink the gradient, by at most about 1% above. |
| Is P2 untouched? | Yes. No forward instruction reads a selection, and all losses and scalars above had the same bits. `linearized_scalar` serves only monitoring. |
| Does deep verification repeat it? | Yes. The sample depends on the segment and on its microbatch's offset, which a truncation does not change. One and three threads gave the same bits, and the audit has a suite for it. |
| Does the clipping bound hold? | The residual stream is clipped on all rows, as before. A sample is drawn afterwards, and a non-gated layer does not clip it again. But no row grows beyond 0.75 of the segment's mean norm, and the sum of the norms grows by at most that much. The bound on the norm of the rows' sum holds only in expectation. |

## AMX

The operands' 16 extra rows cover the reads up to a multiple of 16. The last step of a depth that is no multiple of 16 words reads zeros for the repeated words.
A block's rows are all stored before the next block overwrites their buffer. The choice of the bfloat16 kernel does not depend on the number of rows, so a score still
depends on its step alone. `amx-bf16` is part of the recorded arithmetic, and the permission is part of the cache's key.

## Changed tests and checkers

| Change | Verdict |
|---|---|
| `13f268f`: the audit's checker adds 1e-12 to a gradient's norm | As strict. The optimizer adds the same constant, and float32 absorbs it in any norm above 1e-4. A zero gradient is now compared with the momentum's update instead of with NaN. A lost gradient still fails the bitwise comparison with the engine's. |
| `2a79b9f`: a bound on a slow member's steps in every plan | Stricter: 4 seeds instead of 1, a period of 0.3 s instead of 0.5, at most 3 steps in any plan, and no new epoch. It still requires 5 shortened plans, though of 20 rounds instead of 10. |
| `d932d61`: the export test reads `consume_tiles` | As strict. The simulated holder has had only that method since `937e6c3`. Every tile is still compared with the reference. |
| `9c8ede0`, `7963471`: a stop during the start | Stricter. It required a warning, and now requires that erasing the disks loses nothing. Another test keeps the warning. |
| `dc1c41d`: a score may lack `linearized_scalar` | As strict for P2. The exception needs `"auto"` and a position after 2,048 tokens, and every other field must still be equal. |
| `6979e63`: the narrow momentum from 768 tokens | As strict: it tests both sides of the new threshold. |
| `52d8caa`, `ce8fa41`, `bed7672` | They add cases. Seeds with `seed % 19 < 6` now have little free space, so those seeds are other schedules than before. |

## Later changes

Every change to `src/` and to existing tests from `7367586` to `5d3ae5d` was read too. The fault schedules, not this review, found the torn read
that `1dd8240` fixes ([0410](0410-the-final-round-logic.md)).

| Change | Verdict |
|---|---|
| `fe07830`: two open rounds with a large back | Correct. The fault schedules' model is never large, so seeds 0 to 2,999 ran with `LARGE_BACK_WEIGHT_COUNT = 0` at `ae6fd64`. All passed. |
| `1dd8240`: a write of the weights completes during an exit | Correct. Such a write waits only for a held version, which ends by itself, and it cancels computations that it would wait for. Both new cases fail without the fix. |
| `6afaeba`: full-range codes without VNNI | Correct. Rounding can raise a pair's sum from 127 to 128, and 254 x 128 still fits an int16. The tests' bounds are slightly lower with VNNI, and 29% lower without. |
| `735c5ce`, `78d5c87`: mapped base weights, and an average that is touched at the start | No result changes. |
| `c3eea88`: a parallel block's gradients are sampled once | Correct. Every change of a shared gradient is followed by a clip, which ends the reuse. |
| `1376347`, `70c7d2f`: a device's timeout doubles after an expiry, and a warning's text | No promise depends on either. The timeout keeps its cap. |
| `8394e02`: tests of sampled rows | They only add cases. |
| `dee8ce4`: at most 3 demotions in 40 uniformly slow pools, instead of none in one | Accepted. It admits what the old test admitted by its choice of seed, and detects a higher rate more often. A fixed grace period gives 106. |

Without the deadline (`_COMPUTE_ROUNDS = 100`), all 8 cases of `2a79b9f`'s test fail.
