# A pool of 56 servers

**Question, written before the run.** Do 56 servers form a pool, and hold 90% of the rate for each server that 24 have, with 100,000 active of 500,000 enrolled devices and through a power loss?
Should the exchange's groups start below 64 members (1641)? One machine has neither the cores nor the links for that.
