# A damaged bundle changed a running device's front

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** After one bit of `front.safetensors` flipped, the front differed from the replay of its acks. A snapshot kept the error after the file
was repaired. A truncated file raised SIGBUS.

**Cause.** The checksums were verified at the start, but the weights and the embedding were mapped, and read for the life of the job.

**Fix.** `CheckedFile` keeps a CRC-32 of each 8 KiB from the pass that computes the SHA-256, and verifies every read. Nothing is mapped. After a
failed read, the device downloads the file again and replays its log. Nothing shows whether an earlier release's snapshot came from a damaged file, so
snapshots have format 2, and one of format 1 is replaced by a replay. Verifying a mapping before and after each pass was rejected, because it leaves a
window for SIGBUS.

**Test.** `tests/device/test_damaged_bundle.py`: `test_running_device_repairs_its_bundle` and the test after it.

**Cost.** The first start after the upgrade replays the whole log. With float32 passes, the base front is in memory that the kernel cannot evict, and
`prepare` counts it. A start hashes the bundle twice.
