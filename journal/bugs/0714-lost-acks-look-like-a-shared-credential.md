# Lost acks looked like a shared credential

**Found by.** An independent, model-labelled test of the front end.

**Symptom.** A client that returned to `begin` after eight lost acks was reported as stolen.

**Cause.** Every ack from `begin` counted as a conflict.

**Fix.** It counts only if `last_ticket` shows that this process never had the step's grant. A different payload and `behind` count as
before.

**Test.** `tests/server/test_sequence_conflicts.py`.

**Cost.** Two copies that send no `last_ticket` and alternate after exactly one step are not noticed (see 0721).
