# A pin could take the log's space

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** By reading: every server copied a pin of 8 bytes a weight if 8 were free, which left nothing for rounds.

**Cause.** The check assumed one kind of weights, and a reserve of less than one snapshot.

**Fix.** A pin, its copies and a candidate are refused unless the log can still reach its bound. Downloads and backups are temporary, and
keep their smaller requirement.

**Test.** `tests/server/test_pinned_checkpoint.py`, `test_only_a_new_pin_must_leave_the_log_the_space_to_reach_its_bound`.

**Cost.** A disk that is smaller than docs/sizing.md requires takes no pin.
