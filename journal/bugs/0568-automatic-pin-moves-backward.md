# The automatic pin moved backward

**Found by.** An independent, model-labelled test of the operator's workflow.

**Symptom.** A server returned after two intervals and pinned its old candidate: version 175 became 35.

**Cause.** The candidate's version was not compared with the pin's.

**Fix.** It must be later. The command already fails if the pin changes meanwhile.

**Test.** `tests/server/test_automatic_pin.py`, `test_returning_member_does_not_move_the_pin_backward`.

**Cost.** None.
