# A round that opens after most of a zone has stopped

**Symptom.** `test_stop_of_a_zone_counts_if_the_other_one_loses_power_meanwhile` with 6 servers failed once the exchange's new messages (1640) had changed its random sequence.
The exchange is not the cause: 2 of 120 other seeds fail in the same way without that change, and 0 of 90 with it.

**Cause.** Two servers of the stopping zone exit before the third, which coordinates. It opens one more round with the other zone. Those disks log it, but it cannot commit. After a power loss, their
servers wait for the votes on that round, and the status does not name the unmet policy meanwhile. After the votes' timeout they commit it. If their disks are then lost, the stopped zone cannot
start: one group of holders has no copy of that round there, although none of its steps was acked.

**Fix.** A coordinator opens no round while a member is leaving and the other servers do not meet the durability policy. Leaving members already wait for an open round. Both cases pass again.
