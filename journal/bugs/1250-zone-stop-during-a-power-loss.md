# Nobody recorded the stop of a zone if the other one crashed meanwhile (partly open)

**Found by.** Random faults in the simulation, after the fix in [1248](1248-fault-during-a-zone-stop-left-no-copy.md).

**Symptom.** One zone lost power while the other was stopping as planned. It returned and acked alone, without a warning, so the loss of its disks lost the model.

**Cause.** Only staying members recorded a stop, from the heartbeats in their memory.

**Fix.** The last server of a zone records its own stop before it exits, unless it hears two other zones. It retries for three lag timeouts.
An independent, model-labelled test showed that a single swap fails if etcd's leader has crashed with the other zone, and that a zone which has just lost power is still heard.

**Test.** `test_stop_of_a_zone_counts_if_the_other_one_loses_power_meanwhile` and the test after it.

**Cost.** The returning zone waits for the other one or for `shrink`.

**Open.** If etcd is down for longer, the server exits with a warning, and only the stopped zone's disks could store the stop. The returning zone cannot tell that from the loss of the other zone, after which
it must continue. That case of the test is expected to fail.
