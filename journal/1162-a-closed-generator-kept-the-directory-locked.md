# A closed generator kept the directory locked

**Found by.** An independent, model-labelled review of [1099](1099-a-parents-exit-unlocked-the-directory.md).

**Symptom.** A generator with a `with Device(...)` block was closed early while a forked worker ran. Opening the device again raised `DirectoryLockedError`.

**Cause.** The lock treated the application's `GeneratorExit` as its own finalization, and did not unlock.

**Fix.** Only a `GeneratorExit` that is raised in the lock's own generator counts as finalization.

**Test.** `test_close_releases_the_directory_while_a_forked_child_runs` in `tests/device/test_concurrent_calls.py`.

**Cost.** None.
