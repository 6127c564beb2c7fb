# A closed generator keeps the directory locked (open)

**Found by.** An independent, model-labelled review of [1099](1099-a-parents-exit-unlocked-the-directory.md).

**Symptom.** A generator with a `with Device(...)` block was closed early while a forked worker ran. Opening the device again raised `DirectoryLockedError`.

**Cause.** The lock treated the application's `GeneratorExit` as its own finalization, and did not unlock.

**Why it is open.** A fix unlocked the directory in that case, and was undone. An independent, model-labelled test showed that the `sys.exit` of a
daemon's parent closes such a generator in the same way, so a second process could open the directory while the child trained. A refused open loses nothing.

**Test.** One case of `test_close_releases_the_directory_while_a_forked_child_runs` in `tests/device/test_concurrent_calls.py` is expected to fail.
