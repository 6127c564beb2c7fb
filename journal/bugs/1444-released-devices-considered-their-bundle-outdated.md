# Released devices considered their bundle outdated

**Symptom.** On an upgraded pool, a device of 0.3.1 that held `front-int8.onnx` logged "The bundle ... differs from the pool's" at each start, and its calls asked the pool for the job first.

**Cause.** It requires the job's description to list every file that it holds, and servers had stopped listing that one.

**Fix.** Servers list and serve the file if their job has it. Listing alone would fail a released device that lacks it. Devices of 0.4.0 do not download it.

**Test.** `tests/upgrade/test_int8_uploads.py`.
