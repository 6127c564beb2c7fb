# One long step evicted healthy servers in turn

**Found by** an independent, model-labelled test of the workflow.

**Symptom.** With `device.max_step_tokens=4096`, a note that computed for longer than the lag timeout was never acked. Its server was
evicted, the device sent it to the next one, and so on.

**Cause.** Every computation had the same timeout, which suits steps of 256 tokens. No truncation shortens a note.

**Fix.** A computation whose longest step has `n > 256` tokens gets `(n / 256)²` lag timeouts, which bounds attention's cost. The
coordinator's wait for the longest step grows in the same way; it was linear, so a pool of more than three could omit such a step for ever.

Counting a computation as lagging only while no task ends was rejected: one stage of a long note can exceed the timeout, and a pool of three would keep
a server that is merely very slow.

**Test.** `test_long_step_is_acked_and_evicts_nobody`.

**Cost.** None with the default step size. A round still lasts as long as its longest step. A computation that hangs in a step of 4,096 tokens is evicted after 18 minutes.
