# A damaged manifest left a wrong snapshot

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** With a changed number in the `bundle.json` of `--bundle-directory`, a device that replaced its snapshot kept a wrong front for good.

**Cause.** It replayed its log and saved the snapshot before it compared the bundle with the pool's. The repaired session loaded that snapshot.

**Fix.** A snapshot has the checksum of its `bundle.json`, and is ignored with any other. A given bundle that differs from the saved job is not
opened.

**Test.** `test_damaged_manifest_of_a_given_bundle_does_not_change_the_front` in `tests/device/test_damaged_bundle.py`.

**Cost.** A snapshot without that checksum is replaced by one replay, as those of 0.3.0 already were.
