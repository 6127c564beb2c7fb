# A disk fault during its start ends a server

**Found by.** A run of 5,000 simulated schedules at 92476d3 (seeds 1560 and 3796).

**Symptom.** The server exits with EIO in `load_coverage`, or with FileNotFoundError in `sync_pool_id`, instead of continuing without its disk.

**Cause.** `Member._open_pool` retries no disk error except ENOSPC, and nothing handles an error of `load_coverage`. The disk monitor starts after both.

**Status.** Open; no fix was tried.

**Test.** A strict expected failure: `tests/simulation/test_disk_defects.py`, `test_server_survives_a_disk_fault_during_its_start`, which injects each fault at its call.
