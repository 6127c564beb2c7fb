# Streaming rounds

**Problem.** At 9,000 steps/s, 2.9 of a server's 8 cores waited for the take, the admission, the plan or the updates (1433). A member took a round's steps once, so a step waited up to one
period for the take, and another for the passes. That limited the period to about 0.55 s, of which the exchange alone took 0.26 s.

**Question for a cluster, written before the run.** Does streaming raise the rate that 24 servers hold on time, and which period suits it? One machine has no link between its servers
and no spread between hosts, which cause the waits. The same machines run the commit before streaming. 24 small load machines replace 10 large ones, whose tunnels saturated.
