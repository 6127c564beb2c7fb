# Note keys confirm guesses to the holder of a server's disk or a backup

**Symptom.** The manual said that the mask keeps a stored history or a backup from confirming a guess of a note's text.

**Cause.** The mask derives from the signing key, which is on every server and in every backup. The unmasked key is an unkeyed hash: one core computed 456,000
guesses a second in Python. A marker of 0.3.1 was keyed with a token, which that key also yields, but needed a guess of all notes together.

**Outcome.** [The guarantees](../../docs/guarantees.md#what-a-disk-reveals) state what is revealed. The keys are unchanged, because a replacement has only its credential, and a server can issue an equal one.

| Option | Why not |
|---|---|
| A random secret in the credential | Existing credentials lack it, and enrolling a lost device again would lose its counts. |
| A secret in the credential, derived from the CA's key | It would protect servers' disks for new credentials only, and `enroll` would need that key. |
| A slow hash | A device hashes a million notes at each start. |
