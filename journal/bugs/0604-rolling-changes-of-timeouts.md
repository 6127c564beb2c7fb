# Rolling changes of `[pool]` settings evicted servers

**Found by** an independent, model-labelled test of durability, and by reading.

**Symptoms.** Raising `peer_timeout_seconds` from 0.8 to 5 evicted each restarted server again and again. With two values of
`target_round_seconds`, the end of the coordinator's demotion stalled the epoch (reproduced in the simulation).

**Cause.** Each server derived from its own settings a value on which the servers must agree: the heartbeat interval, and the number of
rounds for which a demotion holds.

**Fix.** A heartbeat carries its sender's timeout, and every server sends five heartbeats in the shortest timeout that it hears. Each plan
carries the coordinator's hold.

**Tests.** `test_rolling_change_of_the_peer_timeout_evicts_nobody`, `test_members_with_different_round_times_agree_on_the_coordinator`.

**Cost.** One field in the heartbeat, and one in the plan.
