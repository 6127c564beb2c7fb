# What a light load writes

**Problem.** Three servers wrote 7.5 GB in 120 s for 5 steps/s (1842). **This is not fixed.**

**Method.** `benchmarks/pool/light_load.py --workload sparse` with the reference model and two cores a server, at a load average of 18 to 52. One run each.

| | GB written | Rounds | Median; p99 |
|---|---|---|---|
| 1842, with all servers on two saturated cores | 7.5 | 173 | |
| The same pacing, on six cores | 4.6 | 111 | 0.74; 1.27 s |
| Holding steps for 2.6 target rounds instead of 1.8 (`_PACED_ACK_ROUNDS`) | 3.3 | 77 | 0.96; 1.79 s |

So 7.5 GB was partly the machine: slow rounds shorten the pacer's hold, and start more rounds.

**What is written.** The rounds' entries are 95% of the bytes. Each has 13.2 MB on each server: 9.4 MB of momentum, 3.8 MB of update, and 1 kB of steps and manifest. An ack needs both on three disks (0250),
and one step changes every weight.

| Option | Saves | Why not |
|---|---|---|
| The longer hold | 29% | A round could no longer be repeated within 2 s after a failure. An operator who accepts that can raise `target_round_seconds`. |
| Code each entry against the previous one | At most 52%: between two consecutive entries, the conditional entropy of the half-bytes was 4.3 MB for the momentum and 2.0 MB for the update | One damaged or skipped entry would make the later ones unreadable, and copies are counted for each round alone. |
| A momentum of 4 levels in small rounds | 28% | Even 6 levels raised the loss from 3.12 to 3.35 in rounds of one step (0260). |
| Fewer snapshots | Under 5% | |

**Wrong guess:** that a small round's momentum barely changes, so that the difference would be nearly free. By calculation, a round of 110 tokens moves it by a quarter of its standard deviation, which is about one level.
