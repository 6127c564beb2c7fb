# The example client hid a shared credential

**Found by.** An independent, model-labelled test of the fix in 0714.

**Symptom.** Two TypeScript clients with one credential alternated single steps, and raised no `shared_credential`. Release 0.3.0 did.

**Cause.** Without `last_ticket`, their requests equal those of a client that lost its acks.

**Fix.** The example stores the ticket of its last upload and sends it. It does not store the unused grant that ends a run: with that
ticket, the other client's step would look like a lost ack.

**Test.** `test_clients_that_alternate_single_steps_raise_shared_credential`.

**Cost.** One small unsynced write in each step, not measured. Other clients that omit `last_ticket` keep the limit of 0714.
