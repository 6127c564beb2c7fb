# A torn pin ended the server with SIGBUS

**Found by.** An independent, model-labelled test of the front end.

**Symptom.** A prediction after the pinned file's truncation killed the process.

**Cause.** The mapping of [0571](0571-predictions-keep-corrupt-pin.md).

**Fix.** The server process no longer maps a checkpoint, for the automatic pin either.

**Test.** `tests/server/test_pinned_checkpoint.py`, `test_predictions_never_use_a_damaged_pin`.

**Cost.** That of 0571.
