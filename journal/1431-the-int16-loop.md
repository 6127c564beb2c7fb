# The innermost loop of int16 products

**Question, written before the run.** Which block shape and which share of Winograd's pairs is fastest on the main job's servers? They are Zen 5 with busy SMT
siblings, and the development machine is Zen 4, which has half the multipliers for the same caches. Three machines of 8 cores show the spread between hosts.
