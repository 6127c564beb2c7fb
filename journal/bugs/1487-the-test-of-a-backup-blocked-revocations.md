# The test of a backup blocked revocations

**Found by.** The independent, model-labelled check of [1485](../1485-check-of-lineages-and-checkpoints.md). The stored positions of
[1361](1361-a-forgotten-server-answered-reads.md) had caused all of it.

| Symptom | Cause | Fix |
|---|---|---|
| After one command to a backup that was restored with `--metadata-file`, the real pool refused every command, `revoke` included. | Each restore starts a later timeline, and the job had one position. | A pool on a metadata file has a position of its own. |
| `revoke` hung before its revocation while `enroll` was suspended. | Both locked the secrets directory. | The file has no lock. A lost update only omits evidence until the next command. |
| `backup` failed at its end if a temporary file vanished from the secrets directory. | Every command now writes there. | The backup omits the positions and temporary files. |
| An unwritable file gave five warnings for one `revoke`. | Each access warned. | One warning. |

| Other option for the first row | Why it was not built |
|---|---|
| A position for each URL | It misses the main case: a restore on new machines, and a script with the old URLs. |
| `restore --trial` | The manual of 0.3.1 has no such option, and a forgotten one has the same effect. |
| Ask the earlier pool whether it still runs | A command would contact URLs that it was not given, and the replaced pool answers too. |

**Cost.** A replaced pool is excluded by position only if both pools use etcd. A trial in a second etcd equals a real restore, so it needs the
backup's own credential file.

**Tests.** The last four of `tests/operations/recovery/test_replaced_pool.py`.
