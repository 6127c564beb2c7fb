# A paused server held the metadata file's lock

**Found.** A model-labelled review of the journal, then reproduced. With `--metadata-file`, a server that was paused in a write stopped the
pool.

**Cause.** Nothing takes a file lock from a stopped process.

**Fix.** A child process in its own process group executes the statements, and finishes each whatever its server does. A store without
locks, from one file for each revision, would have changed the format.

**Test.** `test_paused_writer_blocks_no_other` in `tests/replication/adapters/metadata/test_sqlite.py`.

**Cost.** One small process for each server on a metadata file, and a pipe round trip for each operation; not measured. Pausing that child
itself still blocks the store, as pausing etcd does.
