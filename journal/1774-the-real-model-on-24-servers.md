# Pythia-1.4b with adapters on 24 servers

**Questions, written before the run.** With adapters of rank 64 and default settings, what rate do 24 servers hold, and with what p99? How long do acks stop when a server loses power, and when it rejoins? Is the excess of 3,000
offered steps/s refused before its upload? One machine has the memory for four such servers, and the cores for none at full speed.

**Method.** `benchmarks/pool/machine.sh` with random weights, 8,000 precomputed devices and lossy links, at 8e88a54b. The servers were Zen 4, with 64 TOP/s in int8 together. Each row is one run.
In the first four, some of the load's workers started late.

| `target_round_seconds` | Offered | Duration | Acked | Median; p99 | Period | Idle cores |
|---|---|---|---|---|---|---|
| 2.6, the default | 68 | 40 s | 68 | 7.2; 23 s | 3.2 s | 3.0 |
| | 96 | 40 s | 80 | 8.4 s; unacked | 3.2 s | 2.3 |
| | 3,000 | 40 s | **92** | | 2.9 s | 2.2 |
| | 68, with a power loss and a rejoin | 150 s | 67 | 7.2; 15.7 s | 3.0 s | |
| 1.5 | 59 | 40 s | 59 | 6.3; 17 s | 2.6 s | 3.4 |
| | 3,000 | 40 s | 59 | | 3.0 s | 3.3 |

**The targets of 220 steps/s and a p99 of 6 s are missed.** A server's memory peaked at 7.0 GiB. The longest gap in acks was 6.0 s at the power loss, 4.3 s after the rejoin, and 3.8 s otherwise, with a snapshot every 24 rounds.
Under the overload, an acked step took 225 kB of uploads instead of 205, so about a tenth of the uploads were refused or repeated. The last two rows had no question written before them.

## Where the time goes

A step takes 1.3 s of CPU time, which is 80% of the instruction limit. But a member has only about 10 steps in a round, and they run side by side, so none can be truncated. Every round therefore lasts as long as its fullest
and slowest member needs, whatever the load: the last gradient follows the median one by 1.1 s. A shorter target does not help, since a round takes at least 8 steps' tokens, and it lowers the capacity estimate.

| Option | Gain | Verdict |
|---|---|---|
| **No postponement of late steps** | The slowest 1% had queued for 10 s. On one server, the longest upload took 10.4 s instead of 15.9, and none was refused. | Chosen. Postponing saves steps for the 2 s target, which none of this job meets. |
| Deferred minus passes (1771) | Up to 130 steps/s, estimated | Not built. They need 2 MB a token, which is 0.9 GB more than the 8 GiB allow. |
| Sending each step to the shortest queue in tokens | A period of about 2 s, estimated | Not built. `begin` does not know a step's length. |
