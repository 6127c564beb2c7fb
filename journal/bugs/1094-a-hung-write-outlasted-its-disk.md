# A hung write outlasted the replacement of its disk

**Found by.** An independent, model-labelled test of the core.

**Symptom.** A server's disk hung during an export, and the operator mounted an empty one without a restart. The server then blocked a round for 7 s
after each admission, or never caught up. After a hang during a pin, it never got its copy of the pin.

**Cause.** The checkpoint store awaited its threads without a limit, while it held a version or its lock. The member's detection of hangs covers only
the member's own files.

**Fix.** `run_disk_call` abandons such a thread once the member reports the disk as hung or replaced. The automatic pin, the teachers' files and the
held-out curve use it too. A sync that ends after a replacement counts as no copy.

**Test.** `tests/server/test_hung_checkpoint_disk.py`. The tester's script, on a frozen ext4 file system, passed 4 of 4 runs; it had failed 5 of 7.

**Cost.** A call that takes long reads the disk's marker four times a second. An abandoned thread stays until its disk thaws.
