# The wait for updates

**Problem.** With streaming rounds, 24 servers still leave 1.6 to 2.6 of their 8 cores idle while they wait for the updates, and a light round is as long as a full one (1560).

## The first cluster

**Question, written before the run.** Which tile is where during that wait, and how much of it does each candidate remove: a larger stale share, stale steps at light load, gradients of
4 levels, earlier updates, and closing a round without its slowest members? One machine has neither the links nor the spread between hosts that cause the wait, and the tail
grows with the number of members, so the cluster has the main job's 24 servers. The servers switch between the variants every 6 s.

**Second question, written before its runs on the same machines.** Four hosts steal a third of their servers' cores, and the last gradient is 220 ms late. Does an earlier
truncation on those members remove that, does pinning the compute threads help, and what does a larger stale share gain once the take's limit allows it?

## The second cluster

**Question, written before the run.** With a longer memory of the lead, which now also limits a slow member's intake, what rate is on time with a stale quarter, and with
a stale half? That bounds the gain of any design that fills the wait. The variants take turns of 15 s on 24 servers, so that the capacity estimates can follow.

## The third cluster

**Question, written before the run.** A stale half costs too much accuracy, so the minus passes now fill the wait (1771). Which rate is on time on 24 servers with and without that, and
how does the round's timeline change when no core is idle during the exchange?

## The fourth cluster

**Question, written before the run.** With deferred minus passes, most late steps are in the backlog of a few servers whose speed varies. Do shares that follow each server's slower rounds,
and an earlier overflow, put them on time? The model of 1680 has no such hosts. The variants take turns of 20 s on 24 servers.
