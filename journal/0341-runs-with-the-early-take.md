# Runs with the early take and a stale quarter

**Problem.** Measure 0340, the stale share of 0.25, and the cheaper front end together. Virtual machines of 8 Zen 5 cores on shared hosts, default settings,
precomputed activations, commit 7c849dd. `verify` did not run. **The goal of 1.6 times 0.2.0 was missed.**

## Against 0.2.0 on 8 servers

The releases alternated on the same machines, each with its own load generator and 12 s at each rate.

| Run | Sum of the instruction limits, TOP/s | Steps/s offered: share within 2 s |
|---|---|---|
| 0.2.0 | 46.5 | 3,650: 97.7%; **3,980: 99.8%**; 4,340: 87%; 4,740 to 5,330: at most 73% |
| New | 45.9 | 5,380: 100%; **5,870: 99.5%**; 6,410 to 7,210: at most 34% |
| 0.2.0 | 46.0 | 4,100: 100%; **4,340: 99.99%**; 4,600: 64%; 4,880: 96.5%; 5,170: 65% |
| New | 48.8 | 5,700: 100%; **6,040: 100%**; 6,410: 92.6% |
| 0.2.0 | 50.5 | 4,220: 98.8%; 4,470: 100%; **4,740: 99.99%** |

The pairs give 1.47 and 1.39. The script's timeout ended the third pair before 0.2.0 had failed a higher rate; against that run the ratio is at most 1.27.
On other hosts, slightly earlier code held 6,400 steps/s for 146 s at 99.86% (0340).

## Lossy links

| Run | Result |
|---|---|
| 5 servers, 3,000 steps/s, 20 s | 99.97% within 2 s; median 1.02 s, p99 1.45 s. Before these changes, other hosts acked 2,689 steps/s, 43% on time. |
| 8 servers, 2,200 steps/s; one disk at 20 operations a second | 100% in every second |
| The same; servers 1 to 3 lose their peers and etcd | 92.9% in the worst 10 s, against a target of 95%. The new epoch began after 0.7 s; three seconds had 75, 71 and 84%. |

## The run that was lost

At 786aa2e, 24 servers started 20 minutes of Pythia-1.4b with random weights and 181 steps/s offered. The machines were lost before any fault was injected or any file
collected. After four minutes, all 24 were serving in one epoch, with a peak of 22.5 GiB and a longest stall of 0.13 s, and a checkpoint had downloaded in 45 s.
The two rounds that we saw had 1,725 steps each in 21 s, or about 165 steps/s. A bundle downloaded at 60 MB/s. Other machines had passed 25,000 fault schedules without a failure.

The runs of the reference model on 24 servers, and with 60,000 devices, were therefore not repeated. 0244 has the last ones.
