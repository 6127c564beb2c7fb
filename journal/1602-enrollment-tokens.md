# Enrollment tokens

**Problem.** Each device needed its own secret file, and a device-management system pushes one configuration to a whole site. A shared token must count its devices exactly
once, and must not let one holder take another device's id, which would give it that device's history and note keys.

**Decision.** The ledger has the tokens and one row for each id: its generation, its site and the hash of its owner's secret. A claim is a command of a round, so the limit and
the owner are decided in the same order on every member. Credentials stay signed and stateless; a request only compares its generation with the row's.

| Question | Chosen | Rejected |
|---|---|---|
| How does a retry differ from a takeover? | The device stores a random secret before its first request. | The serial number alone: it is printed on the case, and every device of the site has the token. A short window for retries: a device can be off for days after a lost response. |
| Where is the state? | In the ledger, which backups, restores and the simulation already cover. | etcd: one write for each device beside the commits, and a second thing to back up. The token itself: it cannot count. |
| How does the pool know the ids of credential files? | The commands reserve them. | A prefix for tokens' ids needs no reservation, but operators would have to type it, and a device with a file could never change over with its front. |
| What is a renewal? | A claim by a credential, with a new secret. | An expiry: a handheld that lay in a drawer would need an operator. Renewal without a secret: a stolen old credential could always fetch the new one. |
| What if a restore erases a generation? | A higher one is valid, and a new one is at least the Unix time. | Requiring equality locks out every device that renewed after the backup. With a plain counter, a reset could miss that credential. |
| How does a device move? | The row's site overrides the credential's. | A new credential: the device must cooperate, which one that evades a pause or runs 0.3.1 does not. |

A server sends all waiting claims as one command every 0.2 s. These commands do not affect admission, so unlike the others they do not make the next round wait for their own.

**Cost.** 56 bytes for each id in snapshots and access rules, and two dictionary lookups for each step request. A ledger without enrollments has the digest that it had.

**Tests.** `tests/replication/state/test_enrollments.py`, `tests/simulation/rounds/test_enrollment.py` and `tests/server/api/test_enrollment.py`.
