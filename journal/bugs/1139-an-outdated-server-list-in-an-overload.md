# An outdated server list in an overload (no broken promise)

**Found by.** Our own review of [0725](0725-uneven-service-in-an-overload-at-one-url.md).

**Lead.** A device learns of added servers only after its next ack, as the manual says. In an overload it waits on the servers that it knows.

**Result.** It is refused with a retry-after, gets its turn there, and then learns the list. Its first step is late, which costs most in the deepest
overloads, as the first row of 0725's table shows. Here, 3,000 emulated devices that knew one of three real servers offered 1,500 steps/s for 120 s,
about 12 times the capacity. Every device got steps. Each row is one run on a shared machine.

| Steps of a device | First decile | Median | Ninth decile | Most | `rate_limited` refusals |
|---|---|---|---|---|---|
| Unchanged | 3 | 4 | 8 | 13 | 0 |
| With the rejected change | 4 | 5 | 7 | 11 | 530 |

**Rejected.** Fetching the list after an `unavailable` and an `overloaded` from one server, and moving to a new server at once. It gained little, and
honest devices were refused as `rate_limited`.
