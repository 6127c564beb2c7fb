# Steps went unacked without a refusal

**Found by.** A run of [0382](../0382-suspending-devices.md) left 276 steps unacked. A model-labelled reading suggested the cause.

**Cause.** The estimator credited every round with the budget that the threads' speed allows. That speed omits the time in which threads
wait for a core or a tile, so under contention the deadline truncated rounds far below the budget, and the capacity stayed high. The run's
data are gone, so this is a sufficient cause, not a proven one.

**Fix.** A truncated round counts with the tokens that it acked. The truncated part of a take counts as queued, and a queue beyond the
lowered limit is [cut](0702-long-steps-overfill-the-queue.md).

**Test.** `test_capacity_of_truncated_rounds_is_what_they_ack`, in which threads work for a fifth of each computation.

**Cost.** Not measured.
