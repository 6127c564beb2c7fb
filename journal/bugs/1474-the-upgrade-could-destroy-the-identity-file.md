# The upgrade could destroy the identity file

**Symptom.** In the simulation, a failed sync or a torn write during the first start of 0.4.0 left a data directory without its pool id, which
`recover-metadata` and the detection of a restored store need. A server whose disk refused the write, as a full copy-on-write file system does, never
started, so its peers could not read from it.

**Cause.** `open_pool` rewrote the only copy in place, a failed sync deletes a blob file, and any error ended the attempt to start.

**Fix.** The new file replaces the old one by a rename. If that fails, the server starts with the old file, and repeats the write with those of its start files.

**What failed.** Checking the file only with the start files needed no flag, but moved reads in every simulated start, and so changed every seeded schedule.

**Tests.** `tests/simulation/storage/test_identity_upgrade.py`.

**Cost.** The rename needs one free block, which the write in place did not on ext4. Until it succeeds, earlier releases do not refuse the directory.

**Follow-up.** The file was replaced at any start. A server that was started on 0.4.0 beside an old pool could then not return to that pool's release
(`test_servers_of_the_two_releases_refuse_each_other`). The replacement now waits until the pool's record has the new format.
