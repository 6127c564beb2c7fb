# A flipped bit in the saved access rules drops a revocation

**Found by.** An independent, model-labelled test of successor jobs.

**Symptom.** After one bit of `secrets/access.json` had flipped, a successor that was prepared without `--previous-url` acked a revoked device.

**Cause.** That file has no checksum.

**Fix.** See [1362](1362-damaged-access-rules.md).
