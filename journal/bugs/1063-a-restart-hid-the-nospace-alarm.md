# A restart hid etcd's NOSPACE alarm

**Found by.** An independent, model-labelled test of the status, and reproduced on real processes.

**Symptom.** After a restart under the alarm, each server said that it was waiting for the first answer of etcd. It listed the other
running servers as `stopped`, and advised starting them.

**Cause.** A starting member writes a vote before it reads the registrations. The refusal of that write reached only the log, and the
status took the empty registry for planned stops.

**Fix.** The refusal becomes the server's `detail`. Until the member has the registrations, the status reads them itself. That also
corrects the list during the other waits of a start.

**Test.** `test_servers_that_restart_with_a_full_etcd_are_listed_with_its_alarm`.

**Cost.** One more read of etcd for each status of such a server. One that had left the pool before the alarm cannot register, so only its own
status shows that it runs.
