# A paused server held the metadata file's lock

**Found.** A model-labelled review of the journal, then reproduced. With `--metadata-file`, a server that was paused in a write stopped the
pool.

**Cause.** Nothing takes a file lock from a stopped process.

**Fix.** A child process in its own process group executes the statements, and finishes each whatever its server does. A store without
locks, from one file for each revision, would have changed the format.

Freezing a cgroup also pauses that child. So a writer takes a POSIX lock too, which names its process. A waiting child kills a holder that has been
stopped or asleep, without one context switch, for 0.25 s. SQLite treats that as a crash. The resumed server sees an unknown outcome, as after a timeout.

**Test.** `test_paused_writer_blocks_no_other` and `test_paused_worker_blocks_no_other` in
`tests/replication/adapters/metadata/test_sqlite.py`. They use SIGSTOP; no cgroup was frozen.

**Cost.** One small process for each server on a metadata file, and a pipe round trip for each operation; not measured. A paused child
still blocks the store if it cannot be killed: under cgroup v1's freezer, as another user or in another PID namespace.
