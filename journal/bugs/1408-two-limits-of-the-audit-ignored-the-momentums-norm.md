# Two limits of the audit ignored the momentum's norm

**Symptom.** The suite `large-rounds` failed 1 of 2,240 checks of the compressed momentum, with 0.529 against 0.5. A check of its scales failed in the same
early round, with 0.0101 against 0.01. `verify --deep` reproduced every step.

**Cause.** Both errors are in distances between two levels. If the low-rank part holds nearly all of a momentum, that distance is tiny. The first error was 0.07% of the
momentum's norm, and an ideal quantizer with the same scales also gave 0.529, because the measure includes intended clipping. The second tile's whole error was 0.025% of its
norm; its cause was not isolated.

**Fix.** The distances count as at least 0.5% of the momentum's norm. The two limits then allow errors of 0.25% and 0.005% of that norm, and are unchanged for every
tile with wider levels. A momentum that is reset, or is that of another round, differs by a large part of its norm.

**Not chosen.** Higher limits, which would loosen the check of every tile ([0373](../0373-second-check-of-two-tolerances.md)).

**Test.** `tests/test_audit_limits.py`. The product's encoding of a rank-one matrix plus a small heavy-tailed residual has an error of 0.58 by the old measure, and 0.013 by
the new one. A large residual with such tails would still exceed the limit.

The suite keeps its large rounds, although their sampled gradients are gone. The audit's devices now upload only float16.
