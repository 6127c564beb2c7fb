# The cluster runs for release 0.4.0

**Questions, written before the runs.** None can be answered on one machine, which has a sixth of the cores and none of the links.

1. What rate do 24 servers hold for 3 minutes with 99% within 2 s, in three runs that alternate with release 0.3.1? How does the latency of each grow with the rate?
2. At two thirds of that rate, what share is on time through each failure, on hosts with VNNI? What happens at three times the capacity?
3. What do 34 servers hold of 60,000 device processes for 3 minutes, through a power loss, and does `verify` pass all five promises?
4. With a cheaper event loop, do 56 servers hold more than in 1772?
5. What do 24 servers hold of Pythia-1.4b when steps keep their order (1774)?

**Method.** `benchmarks/pool/machine.sh` with default settings and lossy links, on Zen 5. The hosts stole up to 3.5 of a server's 8 cores, and which ones changed within minutes. The 34 and then the 24 servers
were those with the least steal in the run before. The 24 had 130 TOP/s in int8 together, against 119 in 1772, and lost 0.3 cores each.

## 24 servers against release 0.3.1

The first two groups ran 7332e5ed and 4c1d67b. The other new runs ran f9911651, except the first of 3 minutes. One of the 32 load machines was saturated in both groups, so they are given without its shard, and it took no part afterwards.

| Release | Offered | Duration | Within 2 s | Median; p99, s | Idle cores |
|---|---|---|---|---|---|
| New | 3,000; 6,000; 9,000 | 20 s each | 99.84; 100; 99.93% | 0.86; 0.81; 0.94 at the median | 4.7; 3.3; 2.4 |
| New | 10,500; 12,000; 13,500 | 20 s each | 99.98; 99.89; 87% | 1.00; 1.07; 1.58 at the median | 1.8; 1.2; 0.6 |
| 0.3.1 | 3,000; 4,000; 4,700; 5,400 | 20 s each | 99.99; 99.91; 99.82; 98.6% | 0.90; 1.07; 0.82; 1.14 at the median | |
| **New** | **12,000** | 180 s | **99.17%** | 1.19; 2.00 | 1.0 |
| 0.3.1 | 5,000 | 180 s | 98.26% | 1.00; 2.48 | |
| **New** | **12,000** | 180 s | **98.90%** | 1.19; 2.04 | 1.1 |
| 0.3.1 | 4,600 | 180 s | 99.08% | 1.11; 2.00 | |
| **New** | **12,000** | 180 s | **99.20%** | 1.14; 1.96 | 1.1 |
| 0.3.1 | 4,600 | 180 s | 93.60% | 1.16; 3.91 | |

So the pool holds 2.4 to 2.6 times the released rate at a similar share on time. **15,000 steps/s is missed, as are 0.8 idle cores and a median of 0.6 s.** At most 12,950 steps/s were acked, with 5.0 computing cores
at 9.2 ms a step. 15,000 would need 5.8, on machines whose tunnels take 1.1. The gain over 1772's 9,000 is probably mostly the hosts': a step took 10.7 ms there, and the kernels have gained 2% (2001).
`verify` passed P1, P2, P4 and P5 on one shard of the second long run.

## Failures and overload

One run at 8,000 steps/s had the events of the manual's table in turn, and `verify` passed P1, P2, P4 and P5 on one shard of it. **The power loss (94.6%) and the pause (89.7%) miss 99%,** for the reason in 1773.
etcd elected a new leader between two commits, so no gap exceeded 0.7 s. In a zone's cut, a second had 38% on time, 98% were after 9 s and 99% after 12, against a target of 8. At its return no second had under 98%.

Of 39,000 offered steps/s, 12,400 were acked, which is 96% of the most. 97.6% of those were acked within 2 s of their upload, against a target of 99%. An acked step took 52.1 kB of uploads, so the excess was refused at `begin`.

## 34 servers and 60,000 device processes

They offered 10,000 steps/s from 90 machines, at 5a8aa5bc. After the warm-up, the worst 10 s of the first 105 had 99.1% on time, and those include a power loss. The servers had 3.4 idle cores.
**Then the load machines ran out of memory,** with 667 processes of 49 MB each, so the whole run had 80% on time. The servers acked 99.99% of the uploads within 2 s throughout, and `verify` passed all five promises on three shards.
A second run with 120 machines never started, and no budget remained for a third. On one machine, a process had 42, 48 and 46 MB after 3, 15 and 42 steps, so its memory levels off.

## 56 servers

At 5a8aa5bc, with 100,000 of 500,000 devices, for 25 s at each rate and without a power loss. **The target of 33,000 steps/s is missed.**

| Load machines | Offered | Acked | Within 2 s | Stolen cores |
|---|---|---|---|---|
| 17 | 15,000; 19,000 | 12,700; 16,300 | 62; 67% | 0.9; 0.6 |
| 50 | 15,000; 19,000 | All | 55; 82% | 1.0; 0.6 |

In the first row, about 1,000 steps/s saturated the tunnels of some load machines, whose uploads then timed out. The other shards had 97% on time at the higher rate. The coordinator's event loop is the busiest (2060).

## Pythia-1.4b

With adapters on the same 24 servers, one run of 40 s at each rate. Of 139 offered steps/s, all were acked, with a median of 5.5 s and a p99 of 9.1 s. Of 3,000, 170 were, with 2.2 idle cores and 0.67 s of CPU time a step.
**The targets of 220 steps/s and 6 s are missed.** Memory peaked at 7.2 GiB. An acked step took 217 and 224 kB of uploads in the two stages, against 205 for its activations. Six of the load's 32 workers started late.

## Mistakes

The failed start above came from the benchmark's script, which kept a data directory when a power loss had emptied its pid file. Two long runs were lost because etcd's machines began the next run early.
