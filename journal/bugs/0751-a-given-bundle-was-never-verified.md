# A given bundle was never verified

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** With `--bundle-directory` and one zeroed block, a device trained a wrong front and exited with 0.

**Cause.** Only a downloaded bundle was compared with its checksums, and `begin` sends the `base_digest` of `bundle.json`, not one of the files.

**Fix.** `FrontRuntime` computes `base_digest` from the files. Before its first step, a device also compares every file with the pool's description,
or with its saved copy of that, and downloads the bundle if they differ.

**Test.** `tests/device/test_damaged_bundle.py`: `test_runtime_refuses_a_damaged_bundle` and the test after it.

**Cost.** One more `job` request at such a device's first start.
