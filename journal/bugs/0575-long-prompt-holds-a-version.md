# A long prediction could stop commits

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** In a test with a blocked computation, the version stayed held. A member's fourth commit after a held version waits for it.

**Cause.** A prediction on the latest weights held them for its whole computation.

**Fix.** Once a commit has waited for a round's target time, the prediction releases the version and starts again on a temporary checkpoint.
Refusing it was rejected, since such a prompt would never succeed under load.

**Test.** `tests/server/test_prediction.py`.

**Cost.** Such a prediction takes longer and writes the weights once; not measured.
