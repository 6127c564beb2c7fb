# A server with a replaced disk served before it had copied

**Found by.** An independent, model-labelled test of the core.

**Symptom.** A running server got an empty directory, and reported `serving` without the pin or the history. Replacing the next disks lost both.

**Cause.** The heartbeat's claim of the pin came from a set in memory, which nothing cleared. And only joining servers had to copy first,
but a pool at its minimum size cannot evict a member.

**Fix.** A replacement clears that set. A member with a replaced directory is not eligible until it meets the rule for joining servers.

**Test.** `test_member_that_cannot_be_evicted_copies_to_its_new_disk_before_it_serves` in `tests/simulation/test_disk_monitoring.py`, and
`test_pin_is_no_copy_after_the_replacement_of_its_directory` in `tests/server/test_pinned_checkpoint.py`.

**Cost.** Such a pool waits for the copies, as it does if that server is restarted.
