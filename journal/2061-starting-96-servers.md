# Starting 96 servers on one machine

**Problem.** 96 servers should all serve within 90 s, in at most 5 epochs. They did not ([1660](1660-relayed-heartbeats.md)).

A server whose own heartbeats were late extended its peer timeout (`experiments/scaling_limits/extended_timeout.patch`). That gained nothing, and was removed.
