# A parent's exit unlocked the data directory of its child

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** An application opened a `Device`, forked, and exited in the parent. A second device process then opened the directory while the child trained.

**Cause.** Since the fix for a child that kept the lock, the owner unlocked it explicitly. That also ran when the interpreter finalized the unclosed device.

**Fix.** Only `close` unlocks, and not during a `SystemExit`, which a review found to reach it through a `with` block. Otherwise the parent
only closes its descriptor, as in 0.3.0.

**Test.** `test_child_keeps_the_directory_of_a_device_that_its_parent_never_closes` and the test after it, in `tests/device/test_concurrent_calls.py`.

**Cost.** None.
