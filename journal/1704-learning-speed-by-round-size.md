# Learning speed at three round sizes

**Question.** Do more steps a second mean faster learning? Each size should end within 1 point of full training, which has 70.98% after 60M generated tokens.

**It is not answered: no run reached 60M tokens.** On a machine with a load average near 100, a step took 13 to 19 ms instead of 9, and the runs got 1 to 3 cores each. The kernel killed
the largest one, which had 12 GB, when the machine ran out of memory. A whole run needs 5 to 10 core-hours.

**Method.** `benchmarks/training_quality/learning_speed.py`, with one seed, the default settings and the kernels of df43d631. The minutes are those of a pool at the stated rate.

| Steps/s | Steps a round; stale | Tokens | Rounds | Minutes | Accuracy (loss) |
|---|---|---|---|---|---|
| 3,000 | 1,000; none | 5.0M | 157 | 0.87 | 68.76 (1.093) |
| 15,000 | 12,000; a quarter | 5.4M | 14 | 0.19 | 66.64 (1.320) |
| | | 10.4M | 27 | 0.36 | 68.09 (1.160) |
| 33,000 | 26,000; a quarter | 5.8M | 7 | 0.09 | 62.41 (1.725) |
| | | 10.8M | 13 | 0.17 | 66.55 (1.330) |
| | | 15.8M | 19 | 0.25 | 67.55 (1.218) |

**What the start shows.** Early accuracy follows the number of rounds, not the tokens: 13 rounds of 26,000 steps equal 14 rounds of 12,000. Both take 0.8 s, so in the first seconds the larger pool
learns no faster, and uses twice the notes. Rounds of 1,000 steps reach with 5M tokens about what rounds of 9,500 needed 13M to 20M for (0390).

60M tokens are only 72 rounds of 26,000 steps. Rounds of 9,500 had 69.04 after 66 rounds and 69.69 after 110 (0390), against the 69.98 that the limit requires. **That size may therefore miss the limit
on this budget.** Rounds of 12,000 get 156 updates, which rounds of 9,500 with fewer tokens turned into 70.14.

**Not changed.** The large rounds already have the peak rate from their fourth update to the end, and the ramp costs 1.5 updates. A higher peak for such rounds is the first thing to try, but it needs a whole run.
The effect should shrink as a job grows, because 60M tokens are one minute of such a pool.
