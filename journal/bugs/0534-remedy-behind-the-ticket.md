# A remedy behind the ticket of the stop

**Found.** An independent, model-labelled test of [0531](0531-later-but-not-latest-disks.md). A recovery at version 15 ended a stop
that a ticket of version 24 had caused. Ten acks stayed lost, and a revoked device got an ack.

**Cause.** The ticket's version was stored only as text in the ledger.

**Fix.** The server also stores it in the metadata store. `recover-metadata` refuses earlier reports; with `--allow-possible-loss`
it suspends access.

**Test.** `test_recovery_behind_the_ticket_of_a_stop_needs_both_confirmations` in `tests/operations/recovery/test_commit_record.py`.

**Cost.** One more key, `rollback/ticket`.
