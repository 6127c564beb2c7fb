# A successor lost an `extend` that followed the pin

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** After `pin`, `extend`, `export --pinned` and `prepare`, the successor had the old budget and finished early.

**Cause.** The export took the budget from the pinned checkpoint.

**Fix.** It takes it from the current version.

**Test.** `test_export_of_the_pin_has_a_budget_that_was_extended_later` in `tests/server/api/test_operator_api.py`.

**Cost.** None.
