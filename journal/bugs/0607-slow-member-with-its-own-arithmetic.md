# A slow server of another CPU type delayed every round

**Found by** an independent, model-labelled test of the contracts with outside parts.

**Symptom.** One slow server of five was never left out or demoted if it alone had its CPU type or NumPy release.

**Cause.** Deep verification assumed that each tile is reduced with its default owner's arithmetic, so a plan needed a member of each.

**Fix.** A tile keeps that arithmetic if one of the round's steps has it, or at least half of the members do. Any plan contains such a member.
Other tiles are spread over those arithmetics. The verifier applies the same function to the step records.

Recording each substitution in the ledger was rejected: a member that is often late would grow every round's digest without bound.

**Tests.** `test_slow_member_with_its_own_arithmetic_delays_no_round`; `tests/faults/test_mixed_cpus.py` covers the verifier.

**Cost.** None in a uniform pool, and no format changes. A lightly loaded mixed pool reduces its tiles on fewer members (not measured).
Rounds that a mixed pool of release 0.3.0 committed can be `unverified`, like any round of another release.
