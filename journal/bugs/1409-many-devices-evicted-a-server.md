# A server that had seen over 100,000 devices was evicted

**Symptom.** With 600,000 devices and no fault, the event loop stalled past the peer timeout ([1302](../1302-limits-of-members-and-devices.md)).

**Cause.** The admission table evicted the first key of a `dict`. A `dict` keeps deleted entries until it is resized, and finding its first key scans them all.

| Eviction | CPU time of a call with a full table, three alternating runs of 100,000 calls on a busy machine |
|---|---|
| One key at a time | 23.6; 32.3; 30.8 µs |
| 1,024 keys at a time | 0.7; 1.3; 1.1 µs |

An `OrderedDict` was not tried here, because the garbage collector would traverse it ([0205](../0205-stalls-on-a-member.md)).

Five smaller tables evicted in the same way, and are now `OrderedDict`s: sequence conflicts, uploads in flight, anonymous connections, connections' memory charges and
pending peer handshakes. Two more read their first key only once a tick or a heartbeat, and are unchanged.

**Test.** `tests/server/admission/test_device_states.py` counts the scans: 10,001 without the fix, and at most 10 with it.

**Cost.** The full table holds up to 1% fewer devices.
