# Concurrent completions starved

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** Of 160 simultaneous completions, 82 and 127 timed out.

**Cause.** A refusal between two tokens discarded the tokens that were already predicted.

**Fix.** A retry continues after them.

**Test.** `tests/device/test_waits.py`: `test_completion_continues_after_a_refusal`.

**Cost.** None.
