# Credentials

**Problem.** Any of 24 servers must authenticate any of 60,000 devices on every request, at addresses
that are unknown when the job is prepared, and the demo must need no set-up.

| Device credential | Verdict |
|---|---|
| A client certificate per device | Needs key handling on every client platform, and a signature check per connection. Not built. |
| A random token and a table of hashes | The table must be replicated, and enrolment needs a running pool. Not built. |
| An HMAC over (role, id, site) | Chosen: no state, and enrolment works offline. Revocation is a replicated set of ids. |

The costs: every server can issue tokens, and a token has no expiry or serial number. A revoked id stays
revoked, so the replacement for a stolen handheld gets a new id. Enrolling an id again with another site
leaves the earlier token valid.

| Server certificate | Verdict |
|---|---|
| One per host | Adding a server needs the CA key. Not built. |
| One for the pool, under a fixed name that clients verify whatever the URL | Chosen. `rotate-certificate --host` adds names for browsers. |

Certificates are valid from 1970, because a handheld with a flat battery can lose its clock. The key and
certificate share one file, so a rename replaces both. There is no revocation list: a leaked server key
needs new secrets, which the signing key on the same server would require anyway.

`splittune enroll --csv` wrote 60,000 credentials in 6.0, 6.6 and 6.9 s on a busy 32-core machine; about
4 s of that is the kernel creating files. Steps are stored under a 64-bit hash of the id. Among 60,000
ids a collision has probability 1e-10, but it would merge two histories, so `enroll` refuses one.

**Wrong guess.** Stripping whitespace seemed enough for CSV values. Spreadsheet variants of a sample
showed that decomposed accents silently gave a different id, which a later revocation would not match.
Ids are now Unicode NFC.
