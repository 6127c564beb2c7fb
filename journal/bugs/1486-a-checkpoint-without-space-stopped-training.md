# A checkpoint without disk space stopped training

**Found by.** The independent, model-labelled check of [1485](../1485-check-of-lineages-and-checkpoints.md).

**Symptom.** In a pool of three, a replacement whose disk had no space for a checkpoint stayed in `copying_history`, so the pool acked nothing more.
With slightly more space, a repair, an export or a backup stored the copy in the space that the log needs. A backup left every checkpoint on the server
that sent it. In the simulation, a server also never joined while the members, but not that server, reached a second zone without a copy.

**Cause.** A join waited for every copy, so [0578](0578-pin-space-blocks-replaced-zone.md) had exempted committed checkpoints from the log's reserve. That
was one pin then, and can be 16 files now. The members decided from their heartbeats whether a joiner had to copy, and the joiner from its own whether it did.

**Fix.** No stored copy takes the log's reserve. The joiner alone decides whether it waits, in its existing heartbeat flag, and does not wait after a copy
has failed for a lack of space. It keeps trying. The warning `low_checkpoint_copy_count` shows the shortage. A server sends a checkpoint that it does not
hold from a temporary file.

| Other option | Why it was not built |
|---|---|
| Never wait for a checkpoint | Servers that are replaced as fast as they serve would lose it ([0218](../0218-history-before-joining.md)). |
| Stop waiting after any failed copy | A restart of the source would end the wait. |
| Delete the oldest generation for space | It may be the last good one. |

**Cost.** A server without space for the pin refuses completions. Each download from a server that is no holder crosses the network twice.
A pool of three still pauses while a replacement with space copies every checkpoint.

**Tests.** `tests/server/checkpoints/test_disk_space.py`, `test_copy_must_leave_the_log_the_space_to_reach_its_bound` and
`test_joiner_waits_for_no_checkpoint_copy_in_a_zone_that_it_cannot_reach`.
