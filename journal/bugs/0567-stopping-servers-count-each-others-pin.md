# Stopping servers counted each other's pinned checkpoint

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** In the simulation, four servers with the only copies stopped together, and all exited. Six runs of real processes had lost
nothing, since every member soon copies a pin.

**Cause.** The copies were counted before a server announced that it was leaving.

**Fix.** The history's handover, which runs after that, also waits for the checkpoint on staying servers.

**Test.** `tests/simulation/test_history_handover.py`, `test_servers_that_stop_together_do_not_count_each_others_pinned_checkpoint`.

**Cost.** None once the pin is copied.
