# A committed step was refused as stale

**Found by.** A model-labelled reading of the code. The test sets the queue's refusal directly.

**Symptom.** A `submit` got `stale` or `overloaded` although its step was in the server's ledger. The device got the ack only from its next `begin`.
Nothing was lost or applied twice.

**Cause.** A member that aborts a round puts its steps back into the queue, also if the others commit that round. After it has caught up, the queue
can refuse them before a round compares them with the ledger.

**Fix.** A waiting `submit` checks the ledger before it returns any refusal.

**Test.** `tests/simulation/test_refusal_of_a_committed_step.py`.

**Cost.** One look-up for each refusal of a queued step.
