# Round size and routing for overlapped rounds

**Problem.** Admission (0051) had about 30 tuned constants. Round length, quotas and priorities reacted to each other,
and the fixed cost was the sum of phases that now overlap. 23 servers once granted 2,300 redirects against one report
of 100 free steps.

**Method.** `experiments/scheduling/scheduling_policies.py` drives the production scheduler in simulated time, one seed: 24 servers
of 353 to 564 steps/s (11,000 in all) that drift by 8% and vary by 2% a round, a pause of 0.1 to 0.3 s every 15 s, 30 ms
between two rounds' compute, 0.18 s from compute to ack, a 40 ms round trip, TLS handshakes, 0.1 to 0.4 s on the device
and reports up to 0.2 s old. Alone, these servers would ack 10,200 steps/s in all. The saturated pool acks 9,500 to 9,700,
because a round lasts as long as its slowest member. Differences of 0.1 s in p99 are noise.

## Round size

Every member's full round computes for the same fixed time, at its own median speed. Nothing feeds back into that time,
so it cannot oscillate. Lighter rounds are simply shorter. Share of steps within 2 s, by that time's fraction of the target:

| Offered steps/s | Gap, commit | 0.6 | 0.7 (chosen) | 0.8 |
|---|---|---|---|---|
| 9,550 | 30 ms, 0.18 s | 99.9% | 99.4% | 99.5% |
| 8,500 | 70 ms, 0.28 s | 99.8% | 100% | 98.7% |
| 8,800 | 70 ms, 0.28 s | 89.5% | 99.6% | 97.4% |

- **Fixed cost.** On 4 cores, rounds of 117, 420 and 1,852 tokens compute for 23, 65 and 261 ms, so light rounds
  understate the speed. Adding 64 tokens to each round matters only when 8,000 devices in phase follow 28 steps/s: no
  refusals, against 0.4%.
- **Short rounds after an abort.** With 1 s of regrouping at 3,000 steps/s, three rounds of 0.35 of the size raise the
  share within 2 s in the next 10 s from 97.0 to 99.6% if one server fails, and from 96.7 to about 99% if eight do. One
  such round gave 99.6 and 97.5%. Shortening every round whose oldest step is late fed on itself: at a quarter of the size,
  72% with eight servers lost.
- **Longer rounds while most members have a backlog** (up to 1.3 times; `experiments/scheduling/long_rounds.patch`) were rejected.
  On eight servers with a gap of 0.11 s they raised the share at 4,600 steps/s from 91 to 97%, and overloaded goodput by
  5%. On 24 servers at 9,400 they lowered it from 100 to 99.2%, or to 95% with devices that call `begin`, and raised the
  overloaded p99 from upload to ack from 1.6 to 1.9 s. With such a gap, a fraction of 0.8 gives 95%.
- Removed: the balanced take (no gain in 0051), and the delay of replies, which another process now writes.

## Routing

A server redirects the fraction of its demand by which its load exceeds its share. It may use only its own excess's
fraction of a peer's free steps.

| Change | Result at 9,400 steps/s, unless stated |
|---|---|
| Chosen | 100% within 2 s, p99 1.72 s; 1.2% of steps change server |
| No routing | 72%, and 0.3 refusals per ack |
| The measured queue counts as load, besides the predicted one (kept) | p99 1.95 to 1.83 s. Four times its weight doubled the redirects, and gave 1.94 s. |
| A margin of 0.3 or 1.5 standard deviations, not 0.7 | No change. On three servers, 1.5 left busy times 20% apart. |
| An excess must last 0.35 s (removed) | No gain. With all devices in phase it cut redirects from 1.0 to 0.3%, but p99 was 1.67 against 1.37 s. |
| Peers may use 0.3 of the free steps, not all (kept) | A new server beside 23 overloaded ones queues at most 69 steps, against 189 with 11 refused uploads. |

The last was a wrong guess: one report's free steps were shared correctly, but a redirected device stays and returns.
Routing costs more than in 0051 (0.05% of steps) because speeds now drift.
