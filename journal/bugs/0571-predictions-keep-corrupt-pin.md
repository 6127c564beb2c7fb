# Predictions used a corrupt pin

**Found by.** An independent, model-labelled test of the front end.

**Symptom.** After one flipped bit, 14 of 20 predictions were wrong, also after the file's repair.

**Cause.** The file was verified once and then mapped.

**Fix.** Predictions read each tensor through `CheckedFile`. On damage the server fetches another copy and repeats the prediction. Keeping
the weights in memory was rejected: that is 9.7 GB with Pythia-1.4b.

**Test.** `tests/server/test_pinned_checkpoint.py`, `test_predictions_never_use_a_damaged_pin`.

**Cost.** Each predicted token on an operator's pin reads and checks the weights: 19 to 26 ms of CPU time in five runs with
14.7 million weights, on a busy machine.
