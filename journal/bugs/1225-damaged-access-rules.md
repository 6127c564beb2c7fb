# A flipped bit in the saved access rules drops a revocation (open)

**Found by.** An independent, model-labelled test of successor jobs.

**Symptom.** After one bit of `secrets/access.json` had flipped, a successor that was prepared without `--previous-url` acked a revoked device.

**Cause.** That file has no checksum.

**Fix.** None was tried. It needs a new format of the file.

**Test.** `test_flipped_bit_in_a_revoked_id_is_an_error`, which is expected to fail.
