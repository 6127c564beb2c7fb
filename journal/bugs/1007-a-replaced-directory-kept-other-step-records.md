# A replaced directory brought step records of another history

**Found by.** A search for the mistake of [1004](1004-a-diverged-disk-was-admitted-without-a-comparison.md) elsewhere, and reproduced in the simulation.

**Symptom.** A running server got a disk from before a rollback, whose log was truncated. It accepted that disk and served its step records.

**Cause.** A starting server compares its last record with a peer's. A running one checked only the new directory's log.

**Fix.** It makes that comparison too. If no peer can answer, the log must have an ancestor that covers all the steps. Otherwise the disk counts as
failed, and its files stay unchanged.

**Test.** `test_running_server_refuses_a_directory_with_other_step_records` in `tests/simulation/test_foreign_history.py`, and the last test of
`tests/simulation/test_failed_members.py`, for a record that every peer lacks.

**Cost.** One request to a peer for each replaced directory that has steps.
