# A power loss removed the evidence of acks

**Found by.** An independent, model-labelled reading of the journal and the code.

**Symptom.** About 80% of one machine's ack rows vanished, and `verify` passed P1 on the rest. A short write left half a row.

**Cause.** Rows were not synced, and the result of the write was ignored.

**Fix.** The event log is synced before an ack enters the ack log. A short write is undone, and raises.

**Test.** `test_ack_row_is_synced_before_the_ack_is_logged` and `test_short_write_raises_and_leaves_only_whole_rows`.

**Cost.** With an event log, one more fsync in each step.
