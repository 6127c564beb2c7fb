# The cluster runs for release 0.4.0

**Questions, written before the runs.** None can be answered on one machine, which has a sixth of the cores and none of the links.

1. What rate do 24 servers hold for 3 minutes with 99% within 2 s, in three runs that alternate with release 0.3.1? How does the latency of each grow with the rate?
2. At two thirds of that rate, what share is on time through each failure, on hosts with VNNI? What happens at three times the capacity?
3. What do 34 servers hold of 60,000 device processes for 3 minutes, through a power loss, and does `verify` pass all five promises?
4. With a cheaper event loop, do 56 servers hold more than in 1772?
5. What do 24 servers hold of Pythia-1.4b when steps keep their order (1774)?
