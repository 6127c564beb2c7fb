# Demoting a member only for as long as that pays

**Problem.** On 24 servers, a member that had lost CPU time for some seconds computed nothing for a whole stage (1433). And a slow uplink still set the pace of a pool of two, and of
any pool whose delay stayed below two target rounds ([bugs/0913](bugs/0913-slow-member-of-three.md)).

**Can proportional work replace the demotion?** Only for slow cores, where routing (1680) and the earlier truncation (1560) now make all members end together. A member with one step
still sends a whole gradient, and an owner still reduces its tiles. So a slow link or a stalling event loop delays each round whatever the share, and both levels stay.

**Changes.**

- **The first hold at `NO_STEPS` lasts 16 rounds** instead of 64. A member that is late again before it regains its tiles gets the full hold.
- **The tolerated delay follows the load.** Without a member, the others compute longer by 1/(N - 1) of a round's computation. The coordinator knows its own computation time, so no message
  changes. A delay is long if it exceeds that plus 0.75 of a target round. It was two target rounds, because a small pool at its capacity must not lose a third of it for a shorter delay.
  The 0.75 keeps a busy host's jitter from refusing a member's devices.
- **In a pool of two, one report suffices.** The report's own downlink may be the cause, but a demotion relieves that direction too: the demoted member then only receives.
  Only gradients count there, since the slow sender sees the other's updates late.

**Test.** The three cases of `test_member_with_a_slow_uplink_is_rarely_tried_again` that were expected to fail now keep over 70% of the rounds. These are simulated; no real link was capped.

**Cost.** Two servers whose link delays the gradients by over 0.5 s in both directions compute on one of them while the load is light.

**Left.** A pool of three that needs three copies waits for a slow disk or downlink. A delay below 0.5 s is tolerated in a pool of two or three.
