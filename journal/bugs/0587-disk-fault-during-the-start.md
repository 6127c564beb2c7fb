# A disk fault during its start ends a server

**Found by.** A run of 5,000 simulated schedules at 92476d3 (seeds 1560 and 3796).

**Symptom.** The server exits with EIO in `load_coverage`, or with FileNotFoundError in `sync_pool_id`, instead of continuing without its disk.

**Cause.** `Member._open_pool` retries no disk error except ENOSPC, and nothing handles an error of `load_coverage`. The disk monitor starts after both.

**Fix.** Once the data directory is open and locked, the start repeats its disk work after any error but a denied permission, reopens the directory each time, and reports the error in the
status. The simulation no longer restarts a server that has exited with a failed disk, which had hidden most cases.

The new test also showed that a directory which replaces a hung one was never opened, because the wait for the hung calls failed first. An independent,
model-labelled test of the core found the same on a running server. A replaced directory is now opened first, and gets new threads.

**Test.** `test_server_survives_a_disk_fault_during_its_start` and `test_starting_server_reports_its_failed_disk_and_joins_with_a_new_one` in
`tests/simulation/test_disk_defects.py`.

**Cost.** None. A directory that cannot be opened at all, like a wrong path, still ends the start with that error. A frozen one
blocked it until [1037](1037-frozen-disk-blocks-the-start.md).
