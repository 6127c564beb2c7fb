# Clients without `last_ticket` could share a credential unnoticed

**Found by.** An independent, model-labelled test of the fix in 0714.

**Symptom.** Two clients with one credential alternated single steps, and raised no `shared_credential`. Release 0.3.0 did.

**Cause.** Each of their `begin` requests equals one after a lost ack, so none counted.

**Fix.** The series differs. Clients that alternate single steps repeat every sequence, and any longer turn gives `behind`, which already
counts. So such repeats count if their sequences are consecutive. Servers report the sequences, since each client may use its own server.

**Tests.** `tests/server/test_sequence_conflicts.py`.

**Cost.** One client that omits `last_ticket` and loses eight acks in a row is named. It sends exactly the requests of two clients.
