# The pin's space check kept a replaced zone out

[1486](1486-a-checkpoint-without-space-stopped-training.md) has replaced this fix.

**Found by.** An independent, model-labelled test of the fix in [0574](0574-pin-takes-the-space-of-the-log.md), which had caused it.

**Symptom.** Servers with 29 MB free refused a pin of 0.7 MB, and stayed in `copying_history`.

**Cause.** The log's bound was that of the reduced pool, which they could not join without the pin.

**Fix.** A copy of the committed pin needs only its own size and 4 bytes a weight. The bound applies to new pins, and is that of all
registered servers.

**Test.** `tests/server/test_pinned_checkpoint.py`, `test_only_a_new_pin_must_leave_the_log_the_space_to_reach_its_bound`.

**Cost.** On a disk that is too small, a pin's copy can take space that the log needs later.
