# A reset after a restore missed a credential

Two faults remained after [1750](1750-a-restore-hid-a-tokens-later-devices.md), in the documented step that repeats the later resets on a restored pool.

| Symptom | Cause | Fix |
|---|---|---|
| `reset-device` reported success, but a credential that had been renewed 40 times after the backup kept training. | A reset raises the generation to the Unix time, to exceed those that the backup lacks. Each renewal adds at least 1, and an idle pool renews several times a second, so the generation ran ahead of the clock. | Generations count milliseconds. |
| `reset-device` and `move-device` refused a device that had enrolled after the backup. | Their check for misspelt ids had no override. | `--allow-unknown-device` |

**Left.** The reset still depends on a clock: it misses an unrecorded credential whose server's clock was ahead by more than the time since it issued that. `revoke` and `--reset-devices` need no clock.

| Option without a clock | Verdict |
|---|---|
| Reject every unrecorded credential of a device that was ever reset | Not built. A device that was reset before the backup and renewed after it would stop until an operator resets it again. |
| Store the lineage of each reset and of each credential | Not built. It changes the ledger's rows and the credential, for a clock error longer than a restore. |

**Test.** `test_reset_after_a_restore_covers_a_credential_that_was_renewed_many_times` failed for each cause in turn.
