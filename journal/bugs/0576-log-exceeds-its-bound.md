# A log exceeded its bound by one round

**Found by.** The simulation's test of the bound, after an unrelated change had shifted its random numbers.

**Symptom.** A disk had 10 rounds, with a bound of 9.

**Cause.** A round waited for a snapshot that a new epoch abandoned. It was then written although the others had committed it, and took
the space that is reserved for the epoch's first round.

**Fix.** A full log skips a round that is already committed or aborted.

**Test.** `tests/simulation/test_log_size.py`, `test_log_is_bounded_if_a_new_epoch_abandons_the_awaited_snapshot`.

**Cost.** Such a round keeps three copies instead of four.
