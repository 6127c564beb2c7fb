# The fixed settings after a recovery

**Found.** An independent, model-labelled test of recovery. After etcd's loss, a server with an edited `job.toml` stored its values, and all
correct servers were refused.

**Cause.** Only etcd had the settings, and a server wrote them before it had found a pool.

**Fix.** The check follows the opening of the pool. Disks and backups keep the settings, and `recover-metadata` and `restore` store them
again.

**Test.** `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** One small file on each disk.
