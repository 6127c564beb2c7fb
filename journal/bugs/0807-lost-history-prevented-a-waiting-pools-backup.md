# Lost history prevented a waiting pool's backup

**Found by.** An independent, model-labelled test of the core.

**Symptom.** While a pool with lost step records waited for members, the status had no `missing_history`, and `backup` timed out. It also timed
out if it was the first to notice that every copy of the pin was damaged.

**Cause.** Only serving servers reported missing steps, and those with failed disks still reported a full history. `backup` looked for the
warnings only before its retries.

**Fix.** Each caught-up server with a readable disk reports them, unless a peer is still catching up. `backup` checks the warning again after a
timeout.
A test of that fix showed that the backup still failed if no server had a readable disk. Reads now continue with the peers' records after a disk
error, and such servers report every step as missing.

**Test.** `tests/faults/test_last_server_backup.py` and `tests/simulation/test_failed_members.py`.

**Cost.** None.
