# A replaced process that could not reach etcd kept running

**Found by** reading [0323](../0323-member-ids-and-isolated-failures.md), and reproduced in the simulation.

**Cause.** Only its own write of the registration told it that it had been replaced.

**Fix.** A peer that is in contact with etcd answers its heartbeats with the registration of its id. The process exits if it has lost
that contact itself. The first version also accepted the answer before the first poll, so a peer's outdated registry could end a server that had just restarted.

**Tests.** `test_replaced_process_exits_without_the_metadata_store`, `test_starting_process_ignores_a_report_about_an_earlier_one`.

**Cost.** One new message. A process that reaches neither etcd nor a peer cannot learn of its replacement; it serves nothing.
