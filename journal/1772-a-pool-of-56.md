# A pool of 56 servers

**Question, written before the run.** Do 56 servers form a pool, and hold 90% of the rate for each server that 24 have, with 100,000 active of 500,000 enrolled devices and through a power loss?
Should the exchange's groups start below 64 members (1641)? One machine has neither the cores nor the links for that.

**Further questions, written when the hosts turned out to be Zen 5.** What do 34 of these servers hold of the whole fleet's 20,000 steps/s, and what do 24 hold, against release 0.3.1 and without deferral?

**A last one.** With no idle core, the event loop is up to 90 ms late. Does a scheduling policy under which it preempts the compute threads at once shorten the round?
And does that policy survive another busy program on the same machine?
