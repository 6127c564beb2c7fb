# A device exceeded its address space near step 280

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** Under the equivalent of a 2 GB cap, a front of the 1.4B model's size ended in `MemoryError` on four cores.

**Cause.** The safetensors library mapped the whole file for each tensor, while the previous tensor still held its mapping.

**Fix.** Blocks are read with `pread`, through `CheckedFile`.

**Test.** `tests/device/test_damaged_bundle.py`: `test_device_maps_no_bundle_file`.

**Cost.** None.
