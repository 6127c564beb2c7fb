# A restore hid a token's later devices

**Symptom.** After a restore, and on a successor job, devices that had enrolled after the backup or the export did not count against their token's limit: a token for 3
devices admitted one too many. `enrollment-tokens --revoke ID --reset-devices` missed them, and they kept training.

**Cause.** Only the ledger's row linked a device to its token, and the new pool had no such row.

| Option | Result |
|---|---|
| The credential names its token, and the token stores the generation of its reset | Not built alone. It rejects the credential, but counts nothing, and an id with steps and no row cannot enroll again. A flag replaces the generation: a revoked token issues no later credential, so no clock is needed. |
| Reject credentials that the ledger lacks | Not built: a restore would stop every device that enrolled or renewed after the backup. |
| The credential names its token, and the first request with an unrecorded generation commits `RecordCredentials` (chosen) | The device owns its id and counts. If its token was reset, so is its row, and it enrolls with the next token. The pool also rejects the credential that a later renewal had replaced. |

A token that is itself newer than the backup gets a placeholder, with a limit of 0, from its first credential or from `--allow-unknown-token`.

**Cost.** Such a device's first request waits for one commit, and so does a request that reaches a server before its enrollment's round does. A device counts only from that request on,
so a token can exceed its limit by the devices that were offline. A second enrollment of one id with the same token looks like a renewal, and is not counted.

**Tests.** `test_later_enrollments_count_and_are_reset_with_their_token`, and two in `tests/replication/state/test_enrollments.py`.
