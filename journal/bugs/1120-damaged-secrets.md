# Damaged secrets entered backups

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** With one flipped bit in the operator's `secrets/signing.json`, `backup`, `doctor` and `restore` succeeded. The restored pool rejected
the operator and every device.

**Cause.** The job's checksums omit the secrets, which change and differ between machines. Any 32 bytes are a valid signing key.

**Fix.** The keys, certificates and credentials that are readable must verify each other. `serve`, `doctor`, `enroll`, `backup` and a successor's
`prepare` check that. `backup` adds the credential that the pool has just accepted.

**Test.** `tests/operations/test_damaged_secrets.py`.

**Cost.** A damaged `monitor.json` also stops those commands. A copy with neither credential gives no evidence of its signing key, except to `backup`.
