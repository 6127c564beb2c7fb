# An outage of etcd and half of the servers raises no `stall` (open)

**Found by.** An independent, model-labelled test of the fix in 0620.

**Symptom.** With etcd and two of four servers killed, nothing committed, and no server raised `stall`. Release 0.3.0 did.

**Cause.** A server that reaches neither etcd nor most members suppresses the warning. It would observe the same in a partition whose
other side commits.

**Why it is open.** Any rule that raises `stall` here restores the false critical alert of 0620 for that partition. The outage still
raises `server_down`, and the alert `SplittuneUnavailable`, which compares all targets.

**Test.** `test_stall_is_reported_when_the_store_and_half_of_the_servers_are_down`, expected to fail.
