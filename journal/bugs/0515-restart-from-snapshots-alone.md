# A restart from snapshots alone

**Found.** A model-labelled review of the code, then reproduced in the simulation. If every disk had the last version only as a snapshot
from memory, no server ever started.

**Cause.** Without the last manifest, a server waited for a peer to confirm its step records, and no peer answered before its own were
confirmed.

**Fix.** Once the grace period has passed without a current peer, that snapshot suffices.

**Test.** `test_servers_that_have_only_snapshots_of_the_last_version_restart` in `tests/simulation/test_histories.py`.

**Cost.** None known.
