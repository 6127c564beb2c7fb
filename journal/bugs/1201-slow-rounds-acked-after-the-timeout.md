# Slow rounds acked queued steps after their timeout

**Found by.** The audit's `overload_pool`, beside other load.

**Symptom.** Up to 30 accepted uploads of a burst had no response within 5 s. A trace of the servers showed their acks after 5 to 7.3 s. The
audit's client requests no heartbeats.

**Cause.** Only an estimate limited the wait. The queue held 2.8 s of work at the estimated rate, which leaves 2.1 s of the grant's timeout for
the round. With three servers on two cores, a round took 2 to 2.7 s from the take to the ack, and 3 to 6 s beside busy processes. The rate is also a median of
15 rounds, so after a slowdown it stayed up to 3.5 times too high for 20 s.

**Fix.** Each take refuses the steps that have missed a take, if their wait plus 1.5 times the recent time to an ack exceeds the timeout. This
needs no estimate of the rate. A step's first take never refuses it, or a pool with slow rounds would ack nothing. The rule does not apply just after a failure.

**Test.** `test_overload_of_slow_rounds_is_acked_in_time_or_refused` and the three tests before it. On real processes, six bursts of the scenario,
every second one beside a busy process on the same two cores:

| | Before | After |
|---|---|---|
| The slowest ack of a burst | 4.3 to 5.5 s | 3.0 to 4.4 s |
| Bursts with a timeout | 1, and 1 of 2 in an earlier run | 0 |

The runs were consecutive, on a machine whose load varied. Four later bursts, two of them beside two busy processes, had no timeout either, but
their slowest acks took 3.6 to 5.0 s.

**Cost.** Such a device has computed its step in vain. In the scheduling model, nothing changes with the usual commits of 0.18 s, except more refusals after
a pause of 4 s. With commits of 1.2 to 4 s, the rate of an overloaded pool falls by up to a tenth.

**Slower rounds.** A step in a round cannot be refused, since the round may commit it, so acks were still late once a round took over about 3 s.
[1681](../1681-turns-under-overload.md) lets the grant's timeout follow the rounds.
