# Commands that were queued at the stop of a zone left it without a copy

**Found by.** An independent, model-labelled test of planned stops, on six servers in two zones.

**Symptom.** One zone was stopped while a server of the other had more commands queued than one round takes. The stopped servers exited without a
snapshot or a warning, and the loss of the other zone's disks then lost the model.

**Cause.** [0881](0881-stopped-zone-leaves-one-zone.md) refused only new commands. The queued ones committed in the one-zone epoch, so the version that the
leaving servers had in memory was outdated before they wrote it.

**Fix.** An epoch with a stopped zone first refuses every queued command, so all its rounds are empty. The client's retry gets the reason.

**Test.** `test_commands_that_are_queued_at_the_stop_of_a_zone_do_not_outdate_its_copy`.

**Cost.** A command that committed in the last round with two zones may be reported as failed, as after any lost reply.
