# A replacement repeated the passes beyond 255

**Found by.** Our own review of the markers.

**Symptom.** With `max_passes_per_note` above 255, a replacement continued every note from its 255th pass.

**Cause.** A marker has 8 bits for the pass count, and stayed at its largest value.

**Fix.** From 256 passes on, the marker's first 3 bytes hold the count's upper 24 bits, which are also added to its fingerprint. A reader subtracts them
again. The arbitrary bytes that a pool of 0.3.0 returns there thus match nothing, and cannot skip passes. Earlier markers keep their meaning.

**Still open.** The 8 bytes that a device or a pool of 0.3.0 stored count at most 255 passes.

**Test.** `test_replacement_continues_after_255_passes` and the test after it, in `tests/device/notes/test_pass_markers.py`. The 8-byte case is expected to fail.

**Cost.** Such a marker has 38 bits of hash instead of 62, so an isolated one has the limits of [0970](0970-an-isolated-pass-marker-was-ignored.md).
