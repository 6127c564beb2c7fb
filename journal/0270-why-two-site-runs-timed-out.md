# Why the runs with two sites timed out

**Problem.** Two reruns of the two-site rows, on a loaded machine, were stopped by a timeout of 420 s, and nobody checked why. The
suspicion was a teacher process that blocks or starves. Their command lines were not kept, so both ways to run the rows were examined.

## Through a pool: no hang, but 12 minutes of work

`run_pool.py --servers 1 --reads 400000 --site-turns 1` at d1fa1db ended after 748 s, with 46.4 (3.29) on MaintNorm and 47.9 (2.31) on
Banking77. Both are within their limits.

| Observation | Value |
|---|---|
| Devices that step at a time, since the script gave two sites 32 devices together | 16 |
| Steps and tokens in a round | 5.7; 183 |
| The optimizer's time in a round, on the server's one thread, whatever the round's size | 215 ms of 297 |
| Samples in `compute_update`, against those in the forward and backward passes (`py-spy`) | 238; 111 |
| Tokens/s before and during rehearsal | 615; 730 |
| The teacher's share of a core | 17% |
| Generated tokens for each token of the second site, against a limit of 0.35 | 0.346 |

A device waits for its ack, so 16 devices cannot fill a round, and the round's fixed cost set the rate. The first turn alone, before
any teacher existed, took 281 s. **Wrong guess:** the teacher did not starve, and a pool's rounds never wait for it.
`benchmarks/training_quality` gives each site 64 devices.

## In `compare`: a priority inversion

There a round does wait for the teacher, whose process had niceness 19. Beside one busy process on its core, it got 2 s of CPU in 94 s.
A batch that takes 22 s on an idle core ended only after that process had exited. The row needs about 40 s of the teacher's time, so it
would take most of an hour on a machine with no idle core.

| Option | Assessment |
|---|---|
| Skip the generated steps that are late, as a pool does | The result would depend on the machine's load. |
| Generate in the training process | The teacher limits BLAS to one thread for the whole process, and would lose its overlap with the rounds. |
| **The teacher keeps its caller's priority in `compare`** | Chosen. A server's teacher stays at the lowest priority. |
