# A server did not reconnect after a partition

**Symptom.** One of 24 servers was cut off from its peers for 12 s, and rejoined 128 s after the partition had ended. The others kept training. The simulation, which has no transport, needs 0.5 s.

**Cause.** A sender drops a message after 5 s without progress, and abandons a connection whose current message has expired. After a longer partition, its oldest heartbeat is within one interval (0.16 s) of expiry.
If the handshake took longer than the rest of that time, the first write ended the new connection. Every peer then repeated its handshake two or three times a second, which kept the server's handshakes slow.
A small pool's handshakes are mostly faster, unless its links are long.

**Wrong guesses.** TCP's backoff, since 127 s is its limit for a connection attempt; and a full neighbour table. Logging each lost connection showed the cause.

**Fix.** A sender drops the expired messages after the handshake too.

| Option | Verdict |
|---|---|
| Count a handshake as progress | Not built. It delivers heartbeats that are older than the limit. |
| Never abandon a connection before its first write | Not built. The first write would count as progress for all other old messages. |

**Result.** With the same pool and partitions of 12 s, all copies were back within 7 s in three of three trials. Without the fix, they were not after 12 s in the one trial.

**Left.** A connection attempt also ends when the oldest message expires, so after a long partition it has about one heartbeat interval. That was not tried with a longer round trip.

**Test.** `test_message_that_expires_during_a_handshake_does_not_end_the_new_connection` failed before the fix.
