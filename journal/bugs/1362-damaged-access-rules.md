# A flipped bit in the saved access rules dropped a revocation

**Symptom.** After one bit of `secrets/access.json` had flipped, a successor that was prepared without `--previous-url` acked a revoked device
([1225](1225-damaged-access-rules.md)).

**Cause.** `export` writes that file long after `prepare` has written `checksums.json`, so nothing covered it.

**Fix.** The file wraps the rules with their SHA-256, in format 3. `prepare` accepts no saved rules without one, and names the two remedies: a new
`export`, or `--previous-url`. A job's own `access.json` of an earlier release still opens.

| Option | Result |
|---|---|
| Hash the stored bytes of the rules | Not kept: reformatting the JSON would count as damage. |
| Hash their deterministic encoding | Chosen. Every single flipped bit of the test's file is an error. |
| A second file with the checksum | Not built: two renames are not atomic. |

**Cost.** A successor of a job whose last export is from an earlier release needs that job's pool once more.

**Test.** `tests/protocol/test_saved_access_rules.py`.
