# An outage prevented the backup of a pool that had lost its pin

**Found by.** An independent, model-labelled review of [1067](1067-false-missing-checkpoint-during-a-restart.md).

**Symptom.** Under etcd's NOSPACE alarm, with the pin lost and one server unable to load its ledger, `backup` exited with 1 and saved nothing.

**Cause.** That server hid `missing_checkpoint`, and `backup` omits the pin only with that warning.

**Fix.** A server's report lists the checkpoint files on its disk. A starting server hides the warning only if it has the pinned one.

**Test.** `test_pin_is_not_missing_while_a_restarted_pool_loads_its_ledgers`.

**Cost.** One more optional field in the report.
