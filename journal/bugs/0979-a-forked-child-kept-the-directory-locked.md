# A forked child kept the data directory locked

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** After `Device.close`, the next device was refused while an unrelated child of the application ran.

**Cause.** The child shares the lock's open file.

**Fix.** The process that took the lock releases it explicitly.

**Test.** The first two in `tests/device/test_concurrent_calls.py`.

**Cost.** None.
