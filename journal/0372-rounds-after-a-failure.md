# The rounds after a failure

**Problem.** Two targets were missed on real servers ([0244](0244-runs-of-the-planned-rounds.md)): 95% of steps within 2 s when the coordinator of 24 loses power,
and when 3 of 8 servers lose their peers.

## The timeline

One traced run: 8 local servers of one thread with the reference model, at 250 steps/s. Three, with the coordinator, lose their peers.

| Seconds | Event |
|---|---|
| 0.79 | The new epoch starts. The open round had no verdicts, so nothing was computed meanwhile. |
| 1.31 | One server's snapshot is durable. Each of the 5 writes four fifths of the state, about 100 MB. |
| 1.60, 1.79, 1.90 | Three short rounds commit, with about 90 steps each. They had filled the pipeline while the first waited for the snapshots. |
| 2.33 | The first full round commits the backlog of 249 steps. |

## How much computation is kept

`python -m experiments.scheduling.round_ablations` classifies the steps in the survivors' open rounds, over 20 simulated power losses in a pool of 8.

| Lost server | Kept; only the reduction repeats | Not yet computed | Computed again |
|---|---|---|---|
| The coordinator | 283 | 236 | 0 |
| Another | 287 | 229 | 40 |

So finished work is nearly always kept. A later round cannot be, since it used an update with the lost member's gradient. The other steps wait for verdicts or for their parent's update.

## The size of the first rounds

`python -m experiments.scheduling.failover_latency` drives the production scheduler in the scheduling model, which has no packet loss and reuses no computation. Each cell has the share
within 2 s and the p99, as the mean of six seeds. The last row ran after a923674, which enlarged full rounds, so it does not isolate this change.

| Fractions of the budget | 1 of 24 at 5,500 steps/s | At 8,000 | 3 of 8 at 1,700 | The model's test of an abort, which requires 99% |
|---|---|---|---|---|
| 0.35 three times (before) | 99.5%, 1.89 s | 97.7%, 2.11 s | 96.4%, 2.62 s | Passes |
| No short round | 98.0%, 2.10 s | 96.0%, 2.28 s | 96.2%, 2.48 s | Failed in 0242 |
| 0.35 once | 99.5%, 1.90 s | 96.4%, 2.21 s | 97.1%, 2.34 s | Not run |
| 0.5 three times | 99.4%, 1.94 s | 97.9%, 2.11 s | 97.2%, 2.38 s | 98.8% |
| 0.6 three times | 99.1%, 1.98 s | 97.5%, 2.14 s | 97.3%, 2.34 s | 98.3% |
| 0.35, 0.55, 0.75 (chosen) | 99.6%, 1.89 s | 98.3%, 2.06 s | 96.8%, 2.49 s | Passes |

**Wrong guess.** We expected the short rounds to explain most of the miss. In the model they explain under one point. The peer timeout and the snapshot take 1.3 s of the 2 s.

## Local pools

8 local servers of one thread with the reference model, without packet loss, alternating. The machine's load average was 25 to 49 on 32 cores. In the starred runs, the
median was already above 1 s before the fault, against about 0.6 s in the others. **These runs show no difference beyond their noise.**

| Fault | 0.35 three times | 0.35, 0.55, 0.75 |
|---|---|---|
| 3 servers lose their peers, at 300 steps/s | 12.1%, 9.7 s\*; 92.6%, 2.9 s; 98.7%, 2.1 s | 24.3%, 6.3 s\*; 93.0%, 2.8 s; 87.2%, 3.0 s\* |
| The coordinator is suspended, at 350 steps/s | 97.8%, 2.2 s; 99.5%, 1.9 s; 38.9%, 9.8 s\* | 18.5%, 6.9 s\*; 100.0%, 1.6 s; 97.9%, 2.2 s |

The shares count acked steps only. Each unstarred suspension also had a step of 5.5 to 5.9 s. It was probably a device's first request, which has no inactivity timeout.

## Not built

| Option | Why not |
|---|---|
| Write only the tiles that a server newly holds | It would about halve the snapshot of 5 servers, but changes what the log's watermark and the votes mean. It is the most promising one. |
| Compute before the verdicts when the coordinator is silent | In a small pool the snapshot takes longer than that computation. |
| A shorter peer timeout | Every 0.1 s is worth up to a point, but [0147](0147-ending-an-epoch-at-once.md)'s reason stands. It is a setting. |
