# An unreadable block stopped a device at every start

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** A block that gave EIO in one of the device's logs ended every start with that error. In a snapshot's header, it caused SIGBUS.

**Cause.** Only wrong bytes counted as damage, and the safetensors library maps the file.

**Fix.** When a log is opened, it ends before its first unreadable block. A later read error still raises, since omitting records would change the
front. The snapshot's header is read without a mapping.

**Test.** `tests/device/test_unreadable_files.py`. The original case, with flipped bits on btrfs, also passes.

**Cost.** A start reads the snapshot once more.
