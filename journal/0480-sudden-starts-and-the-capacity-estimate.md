# Sudden starts and the capacity estimate

**Problem.** [0470](0470-pool-runs-for-release-0-3-0.md) had late steps for 17 s after a sudden start, and 98.2% within 2 s in a second shift.
[0382](0382-suspending-devices.md) has a run that acked 88 of 200 steps/s. **We fixed one fault of the capacity estimate. The start and the second shift are unchanged.**

**Method.** Figures are simulated with the model of [0155](0155-round-size-and-routing.md) unless they are called real. The scenarios on 24 servers, slow commits, overload and failure are
`python -m experiments.scheduling.scheduling_policies '^release' default 10 11 12`. The smaller ones varied their speeds and rates. The real servers shared one virtual machine,
whose host stole up to 28% of all its CPU time.

## The capacity estimate

The estimator remembered only the latest take. With three open rounds, two more takes can precede a round's acks. It then concluded that the next round had not started,
and used the ack latency as the period of a full round. That halved the estimate whenever acks took over two periods and steps were queued, so the server refused steps that it had capacity for.
The refusals emptied the rounds, which restored the estimate until the queue returned. A real server on a contended host estimated 9 steps/s while it acked about 16.
Without contention, acks took about 1.05 s and a period 0.55 s, which is just below the threshold.

It now keeps the take time of each open round. The variant `two open rounds` is the old behaviour. Commits take 0.9 s, and cells give the range of 3 seeds, or of 4 on one server:

| Servers; steps/s offered | Before | After |
|---|---|---|
| 8; 4,500 | 40 to 81% within 2 s, and up to 0.17 refusals for each ack | 85 to 88%, and no refusal |
| 8; 6,500 | 3,790 to 4,132 steps/s; 312 to 506 refused uploads; 6 to 7% within 2 s | 4,696 to 4,876 steps/s; no refused upload; 2 to 3% |
| 1; 200, from 20 s after a stall of 1.5 s | 44 to 94% within 2 s | 85 to 96% |

An old and a new real server of 3 threads ran at once, swapping cores between pairs. Each had 0.4 s added to its commits, and was offered 200 steps/s for 30 s. No request timed out.

| Pair | Acked steps, before; after | Within 2 s |
|---|---|---|
| 1 | 2,458; 3,090 | 3.4%; 3.3% |
| 2 | 2,675; 3,536 | 8.7%; 8.7% |
| 3 | 3,120; 3,818 | 13.4%; 11.9% |

Three earlier real pairs showed no gain. They had 0.45 s added to each commit, and stolen CPU time made 250 steps/s a fivefold overload.
The old one acked 1,374, 1,401 and 1,558 steps, and the new one 1,362, 1,693 and 1,519. Timeouts rose from 0, 0 and 37 to 231, 208 and 41, probably because the queue limit follows the estimate.

This does not explain the run of 0382, because a low estimate causes hundreds of refusals, and that run had 18. Contention is more likely: under stolen CPU time,
a real server of 8 threads computed between 3 and 15 tokens/ms within 5 s. Its estimate followed the recovery within 3 s.

## A sudden start

Four real servers of 2, 2, 2 and 4 threads reproduced it at 330 steps/s: 80 to 94% within 2 s from second 2 to 17, then at least 97%. The slow servers had a backlog after 2 s,
and the fast one reached its share after about 10 s. The warm-up had also overestimated a slow server twofold and the fast one by a third.

The table has the share within 2 s in the first 15 s, on 8 servers at 5,100 steps/s, as the range of 5 or 6 seeds.

| Change | One fast server | Speeds evenly from 480 to 1,240 | Half twice as fast |
|---|---|---|---|
| None | 94.3 to 99.4% | 95.8 to 98.8% | 94.4 to 97.8% |
| A bound: devices start in proportion to the true speeds | 96.0 to 99.7% | 96.3 to 100% | 99.3 to 100% |
| Peers may also use a server's unused capacity | 97.4 to 99.1% | 96.3 to 98.6% | 92.2 to 97.1% |
| The same, and four times the redirect probability for new devices | 96.1 to 99.4% | 93.0 to 99.4% | 95.6 to 98.9% |
| Eight times that probability, alone | 93.3 to 99.1% | | |
| Twice the probability for all steps, which triples the later redirects | 96.5 to 99.5% | | |
| Truncated steps count as load | 94.7 to 99.3% | | |
| Division, with a margin of 4 devices | 93.5 to 99.1% | 97.5 to 99.9% | 98.9 to 100% |
| Division, with a margin of 16 | 97.9 to 99.6% | 97.7 to 99.9% | 97.7 to 99.5% |

Using the unused capacity also sent 651 to 722 devices to a new server beside 23 overloaded ones, instead of under 300.

With *division* (`experiments/scheduling/new_device_division.patch`), servers report their counts of new devices, and redirect those beyond their share of the capacity at the first `begin`.
It needs no change to devices. With the margin of 16, on seeds that we had not tuned on:

| Scenario | Without | With |
|---|---|---|
| 24 servers, speeds evenly from 480 to 1,240; 15,300 steps/s | 97.5, 98.5, 98.4% | 99.0, 99.2, 99.2% |
| The same load, three fast servers | 98.7, 99.0, 96.8% | 98.5, 99.4, 99.0% |
| The same load, equal servers | 99.9, 100, 100% | 99.8, 100, 99.9% |
| 3,000 steps/s through 3 of 24 URLs | p99 1.6 to 1.7 s | p99 1.2 s |
| 8 servers, offered 7,500 steps/s | 4,583 to 4,820 acked | 4,680 to 4,789 |
| One of 8 servers fails 15 s after the start, at 4,000 steps/s; mean of 32 seeds | 54.7% | **52.5%** |
| One of 24 fails at 3,000 steps/s; mean of 64 seeds | 99.33% | 99.34% |

**Division is not in the package.** It gains about 1 point for 15 s, and loses 2.2 after the failure near capacity, with a standard error of 0.9. Twelve other seeds lost 4.1.
We did not find the cause. Its redirects vary with the age of the reports, which may leave each server with uneven phases. The one real comparison was overloaded by stolen CPU time, and is invalid.

The last row is the scenario of `test_steps_of_an_aborted_round_do_not_wait_for_the_whole_backlog`. That test passes by its seed: 17 of the 64 seeds miss its 99% without division, and 15 with it.
Its own seed gives 98.9% with the patch. The test is unchanged.

## The second shift

The model has 100.0% within 2 s until uploads take 0.1 to 0.9 s and commits 0.6 s, or a round's fixed cost is 1,500 tokens. With those durations, 24 servers ack 99.0 to 99.3% within 2 s, and 97.3 to 99.4% with division.
On 8 servers and 4 seeds, none of these differed from the noise: a start in proportion to the true speeds, no pacing, a first-in, first-out queue, and, with the large fixed cost, a speed from 15 rounds.
So the model gives no evidence that admission or routing causes these late steps. Both real runs were overloaded by contention for the host.

## Left

- Light rounds understate a real server's speed by more than the assumed fixed cost of 64 tokens. With 4 threads, 434 tokens took 0.10 s and about 4,000 took 0.59 s.
- In a deep overload, reservations on a slow real server reached 10 s ahead, and on the fast one 2.5 s.
- The model has no early take, no stale steps and no error in the warm-up's speed.
