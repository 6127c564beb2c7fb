# Servers deleted their outdated logs although the last version had no copy

**Found by.** An independent, model-labelled test of planned stops.

**Symptom.** After every copy of the last version was lost, servers of another zone started, and deleted the only logs of an earlier version.

**Cause.** The record alone permitted the deletion, although no disk had what it names.

**Fix.** A server starts to truncate its log only once it has caught up.

**Test.** `test_servers_keep_their_outdated_logs_while_no_disk_has_the_last_version`.

**Cost.** A starting server frees that space later.
