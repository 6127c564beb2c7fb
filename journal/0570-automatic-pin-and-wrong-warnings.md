# The automatic pin depends on the warnings (open)

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** Damage that raises no warning reaches the pin within two intervals, and a false warning that never ends keeps the pin old.

**Cause.** The pool has one pin, and only the warnings tell it whether a model is good.

**Fix.** None is possible with one pin: a good and a damaged run with the same warnings get the same decisions. Blocking on more warnings
makes the second failure more common, and a limit on the pin's age makes the first one certain. Several restore points would be a new
feature (0303), and only delay the loss. `splittune pin` and backups avoid both.

**Test.** `tests/server/test_automatic_pin.py`, `test_pin_is_the_last_good_model_even_if_the_warnings_are_wrong`, which is expected to fail.

**Cost.** None.
