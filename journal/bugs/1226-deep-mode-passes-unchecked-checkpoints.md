# Deep mode passes P4 without recomputing a checkpoint (open)

**Found by.** An independent, model-labelled test of `verify`.

**Symptom.** Without payloads, `verify --deep` reported P1 and P2 as unverified, but P4 as passed.

**Cause.** `_mark_incomplete` in `deep.py` marks only P1 and P2.

**Fix.** None was tried.

**Test.** `test_deep_mode_without_payloads_leaves_checkpoints_unverified`, which is expected to fail.
