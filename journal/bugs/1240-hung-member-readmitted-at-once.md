# A member with a hung computation was admitted again at once

**Found by.** A model-labelled review of [0602](0602-members-that-block-the-rounds.md), and reproduced on five servers by stopping one compute thread with `ptrace`.

**Symptom.** If the epoch changed while the thread hung, as when another server restarted, the pool evicted the member as a blocker and admitted it again
0.1 s later, every 7 s. It acked about 140 steps in 80 s.

**Cause.** The task that runs the epochs also recorded evictions. It was waiting for the engine to discard the aborted round, so the heartbeats
kept saying that the member was caught up.

**Fix.** A separate task records every eviction. The member is then ineligible until the blocked task has caught up again, which needs the engine.
The same run acks about 8,600 steps, after one gap of 7 s, and the member rejoins when its thread resumes.

**Test.** `test_server_whose_engine_hangs_between_epochs_stays_evicted_until_it_returns`.

**Cost.** None.
