# Recovery from a change of members

**Problem.** On 24 servers at two thirds of their rate, 22 to 74% of the steps were on time in the 10 s after a change of members (1772).

## The first cluster

**Questions.** With short rounds only where the exchange is fast, and a client that leaves a silent machine after one retransmission, what share is on time through each failure, and where
does the rest go? Do long time slices for the compute threads give the gain of `SCHED_IDLE` without its starvation? Both depend on the exchange of 24 members over real links, which one machine cannot run at this rate.

**Second question, on the same machines.** At three times the capacity for 60 s, what share of the accepted steps is acked within 2 s, at what rate, and are the others refused at `begin`? That has only been modelled for 24 servers.
