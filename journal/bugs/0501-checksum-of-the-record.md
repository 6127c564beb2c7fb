# A flipped bit of the pool's record

**Found.** An independent, model-labelled test of durability. One bit raised `snapshot_version`, and every server deleted its only snapshot.

**Cause.** The record had no checksum.

**Fix.** Format 4 ends with one. A starting server tries each single-bit change of a damaged record, and stores the one whose checksum
matches; other damage makes it exit, and `recover-metadata` replaces the record. A record of an earlier release causes no deletion, must
agree with its manifest, and its `durable_snapshot_version` is ignored.

**Test.** `test_flipped_bit_of_the_record_is_corrected` and `test_damaged_record_deletes_nothing_and_is_recovered` in
`tests/simulation/test_histories.py`.

**Cost.** 46 bytes in the record. The time was not measured.
