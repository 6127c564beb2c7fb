# A member with a slow uplink kept delaying the pool

**Found by** an independent, model-labelled test, in which an uplink of 10 Mbit/s cut the acks by 80 to 90% for 20 s, three times. The
simulation shows the same pattern if one member's tiles take 1.5 s. The real link was not tried again.

**Cause.** Its small messages are timely, so no plan omits it. It is demoted, regains its steps after 64 rounds, and delays four more.
Those rounds can take far longer than the 64.

**Fix.** Each second by which a round's tiles are late, beyond two target rounds, extends all demotions by 20 s, up to 3 minutes. That alone changed
nothing in the simulation, whose devices ignore redirects, as they must behind a load balancer. So during such a hold, a member at `NO_STEPS` also refuses its steps.

**Test.** `test_member_with_a_slow_uplink_is_rarely_tried_again`.

**Cost.** A member that has recovered from such delays can stay demoted for up to 3 minutes, and a device that reaches only that member waits as long.

## Other leads

- A pool of three waited for a slow member in every round; see [0913](0913-slow-member-of-three.md).
- Not reproduced: a preempted computation could lose the message that makes its step count final. By reading, the repetition has new
  truncation state and sends it again, and `Computation` also sets the event when its task ends.
- A non-finite step still aborts its round; see [0605](0605-no-verdict-from-unconfirmed-weights.md).
