# Optimizer state in the upgrade from 0.2.0

**Found.** An independent, model-labelled test of recovery: in 4 of about 100 stops, 0.2.0 wrote no state for some tiles. A second
independent test: the first three upgraded servers continued without state that later ones had.

**Cause.** The upgrade asked only the first epoch's members, and accepted missing state without a message.

**Fix.** While state is missing, it waits up to 120 s for every holder. If it is still missing, the pool stops until an operator decides.
The manual's procedure pauses the pool before its backup, so restoring that backup loses nothing. 0.2.0's own race cannot change.

**Test.** `test_upgrade_waits_for_the_only_server_that_saved_the_optimizer_state` and `test_stopped_pool_and_its_devices_continue` in
`tests/upgrade/test_stored_state.py`.

**Cost.** An upgrade after a kill of 0.2.0 needs a restore or `confirm-access`.
