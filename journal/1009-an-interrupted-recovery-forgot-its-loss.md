# A repeated recovery forgot the history that it had given up

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** `recover-metadata --allow-possible-loss` under a new prefix was interrupted and repeated. The pool served without `confirm-access`, and a
device whose revocation was lost got an ack.

**Cause.** The command retired the old record before it stored the new one, and the repetition ignored retired records.

**Fix.** It first stores the new record marked `is_incomplete`, which servers refuse. Then it retires the others and removes the mark. A repetition
takes the pending rollback from that record. `restore` needs no such mark, since it always requires a confirmation.

**Test.** `test_repetition_of_an_interrupted_recovery_still_needs_a_confirmation` in `tests/operations/recovery/test_commit_record.py`.

**Cost.** A field in the record, and one more write.
