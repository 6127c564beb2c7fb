# The history's scrub read the page cache

**Found by.** An independent, model-labelled test of durability.

**Symptom.** A bit that flipped on the device was not repaired in 30 passes.

**Cause.** Buffered reads, which also kept those pages cached.

**Fix.** Each pass over a segment first evicts its pages.

**Test.** `tests/simulation/test_disk_monitoring.py`, `test_history_scrub_bypasses_the_page_cache`.

**Cost.** The scrub's 4.7 MB/s, by its rate limit, now come from the disk.
