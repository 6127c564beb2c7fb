# The microbatches of a large model

**Problem.** An adapter job's round has at most 700 tokens, and up to eight microbatches of at least 24. Each microbatch reads all 3.6 GB of packed weights. Since threads share large
products (1721), fewer and longer microbatches might save that traffic without idling a thread.

**Method.** `experiments/scheduling/large_model_microbatches.py`: Pythia-1.4b with rank 64, six threads on Zen 5 cores of a machine with a load average of 36 to 40. The variants alternate.
Cells are the range of three rounds' seconds, and then their median CPU seconds.

| Tokens | At least 24 a microbatch (today) | 48 | 96 | 192 |
|---|---|---|---|---|
| 52 | 0.48 to 0.58; 1.9 | 0.45 to 0.51; 1.9 | 0.49 to 0.64; 1.4 | 0.47 to 0.62; 1.4 |
| 138 | 0.68 to 0.80; 4.2 | 0.67 to 0.73; 3.4 | 0.78 to 0.80; 3.2 | 0.94 to 0.99; 3.1 |
| 305 | 1.28 to 1.43; 7.6 | 1.23 to 1.25; 7.1 | 1.14 to 1.26; 6.6 | 1.43 to 1.61; 6.8 |
| 408 | 1.59 to 1.63; 9.2 | 1.62 to 1.75; 9.6 | 1.62 to 1.67; 9.3 | 1.61 to 1.66; 8.9 |

**Decision: no change.** Longer microbatches save up to a quarter of the CPU time at light load, where cores are idle anyway. A full round gains nothing that exceeds the noise.
**Wrong guess:** that reading the weights limits a full round. A step of 32 tokens takes 0.72 s of CPU time with any split.
