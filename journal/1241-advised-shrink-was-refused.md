# The advised `shrink` was refused while servers were exiting

**Found by.** A model-labelled review of [0881](0881-stopped-zone-leaves-one-zone.md), and reproduced on five servers.

**Symptom.** After the planned stop of a zone, the status advised `shrink --server-count 3`. The command failed with "stop the others first" until the
last stopped server had exited, which can take as long as its handover. Nothing was lost.

**Cause.** The advice counted the servers that stay, and the command all that run.

**Fix.** Both use one list, without the servers that are leaving. A leave cannot be cancelled, and no later epoch includes such a server.

**Test.** `test_advised_shrink_succeeds_while_the_stopped_zone_is_still_exiting`.

**Cost.** None.
