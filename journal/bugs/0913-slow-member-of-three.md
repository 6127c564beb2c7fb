# One slow server of three delayed every round

**Found by.** A model-labelled review of the journal (0611).

**Symptom.** If the tiles of one of three members took 1.5 s to arrive, every round waited that long.

**Cause.** So small a pool never took a member's steps away, so each round needed its gradients. We had assumed that the alternative was
to ack with two copies.

**Fix.** A member without steps still logs every round and votes, which are small messages. A small pool now demotes to `NO_STEPS` after delays of
more than two target rounds. Such a delay costs far more than a third of the capacity.

**Test.** `test_member_with_a_slow_uplink_is_rarely_tried_again`, which also counts the copies.

**Cost.** That of 0611, now also for small pools.

**Left open,** until [1682](../1682-demotion-by-its-cost.md), except for the first case. Three copies on three servers need every server. So rounds must wait for one whose disk, downlink or votes are slow. A pool of two also
waits for a slow uplink: only one member sees the delay, and its own downlink could be the cause.

A delay below two target rounds is tolerated, since taking a third of the capacity can cost more. With six closed-loop devices on real
processes, an uplink of 150 kB/s first caused several evictions. The server then stayed at `NO_TILES`, and the pool acked 8 steps/s instead of 58,
in rounds of 0.7 s. A larger pool also waits for such delays if its devices cannot follow redirects, as behind a load balancer.
The test failed in these three cases.

We looked again for a small fix, by reading, and built none. The only lever is `_TOLERATED_DELAY_ROUNDS`. The measured rounds of 0.7 s equal the target, and
a full round of a healthy pool takes as long, so a lower tolerance would take the steps from a member that is merely busy. At the pool's capacity that
costs a third of the rate for up to 3 minutes, and refuses every device that reaches only that member. Telling the two apart needs the pool's demand in each
plan, which changes the peer protocol.
