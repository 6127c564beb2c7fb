# A repeated recovery forgot the history that it had given up

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** `recover-metadata --allow-possible-loss` under a new prefix was interrupted and repeated. The pool served without `confirm-access`, and a
device whose revocation was lost got an ack.

**Cause.** The command retired the old record before it stored the new one, and the repetition ignored retired records.

**Fix.** It first stores the new record marked `is_incomplete`, which servers refuse. Then it retires the others and removes the mark. A repetition
takes the pending rollback from that record, also under another prefix: a further such test showed that a retired pool's was skipped there. `restore` needs no such mark, since it always requires a confirmation.

**Test.** `test_repetition_of_an_interrupted_recovery_still_needs_a_confirmation` in `tests/operations/recovery/test_commit_record.py`, and
`test_incomplete_record_of_a_retired_pool_counts_until_it_is_retired_again` in `test_documented_procedures.py`.

**Cost.** A field in the record, and one more write.
