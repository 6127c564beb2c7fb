# A planned stop timed out with a last copy

**Found by.** A model-labelled review of the fix in [0566](0566-planned-stop-without-limit.md), and reproduced in the simulation.

**Symptom.** Ten minutes after SIGTERM, a server exited with the only copy of some history or of the pinned checkpoint, even while another server
was downloading that checkpoint. Release 0.3.0 had waited, so that erasing a stopped server's disk lost nothing.

**Cause.** The timeout applied to the first copy too, and counted only the history's progress.

**Fix.** While most of the pool stays, no timeout applies before a staying server has one copy. For the checkpoint that holds while any
server stays. The timeout for the second copy starts afterwards. Every peer with a working disk counts as staying. At first it also had to be eligible,
and an independent, model-labelled test ended the wait with an outage of etcd.

**Test.** In `tests/simulation/test_history_handover.py`, `test_holders_of_a_segment_that_nobody_can_copy_exit_unless_they_have_the_last_copy` and
`test_servers_that_stop_together_do_not_count_each_others_pinned_checkpoint`. The first used to demand the exit.
`test_stop_with_a_last_copy_outlasts_an_outage_of_the_metadata_store` covers the outage.

**Cost.** If no staying server can copy, the stop lasts until one can, all are signalled, or the operator kills the process.
