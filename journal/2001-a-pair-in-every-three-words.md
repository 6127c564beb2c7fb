# A pair in every three words

**Problem.** The integer products take three quarters of a round. With one pair in four words (1881), the multipliers limit them whenever a core's other hyperthread is idle.

**Design.** A run is now one plain word and a pair, which keeps the adders as busy as the multipliers.
