# Each forked device imported `numpy.ma`

**Symptom.** Opening a forked device with 500 added notes took 47 ms of CPU and 13.5 MB of private memory, against 13 to 15 ms and 6.3 MB in release 0.3.1.

**Cause.** The first `np.unique` imports `numpy.ma`, after the fork. `notes.sqlite`, the first suspect, was the smaller part.

**Fix.** `passes/compact.py` imports it, which gave 25 to 27 ms and 7.3 MB. The store also creates its table in the transaction of its first notes.

`splittune fleet --devices 200 --steps 200` with the tiny job, alternating on a busy machine:

| | Whole run | Private memory of a device |
|---|---|---|
| 0.3.1 | 7.6, 8.2, 11.0 s | 13.5 MB |
| Now | 8.2, 9.7, 10.3 s | 13.9 to 14.0 MB |

**Test.** `test_indexing_imports_no_module` in `tests/device/test_note_store.py`.
