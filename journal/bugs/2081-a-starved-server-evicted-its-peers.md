# A starved server evicted its healthy peers

**Symptom.** The audit's `slow` suite stops one of eight servers for 0.3 s at a time. When that server had rejoined, the pool evicted three healthy servers within 2 s as "failed or unreachable", and only then the stopped one.
Its next two returns did the same to two servers and to one. No step was lost, but each eviction aborted a round.

**Cause.** The starved server sent its own heartbeats in time, but read one peer's too late, and reported that peer as unreachable. One broken link counts equally against both ends, and the tie went against the higher id.
The next epoch had the same problem with another peer.

**Fix.** In a tie, the end that reports the failure leaves. Every other member hears the accused one, so only the reporter can be generally at fault. If the link itself has failed, either choice removes one member.

| Option | Verdict |
|---|---|
| Evict the demoted end | Not built. A server that has just rejoined has no demotion. |
| Evict the end with the longer gaps between its heartbeats | Not built. It needs a history for each peer. |
| Wait longer before a contested eviction | Not built. It delays every real failure of a link. |

**Left.** The reporter may itself raise the epoch without the peer that it misses. It does so before the others only if it has the lowest rank.

**Test.** `test_member_that_misses_the_heartbeats_of_one_peer_after_another_evicts_none_of_them` failed before the fix.
