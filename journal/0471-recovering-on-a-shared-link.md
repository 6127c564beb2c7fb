# Recovering on a shared link

**Problem.** With 60,000 devices, the devices of several load machines kept timing out after a stall, and never recovered ([0470](0470-pool-runs-for-release-0-3-0.md)). They had 0.41 timeouts for each ack.
A warehouse's handhelds share an uplink just as those devices shared their machine.

**Cause.** A device's inactivity timeout grew by 1.25 with each expiry and shrank by 0.9 with each success. Under lasting congestion, that settles at
ln(1 / 0.9) / ln(1.25) = 0.47 timeouts for each success. Each timeout costs a handshake and another upload, which sustain the congestion. Doubling gives 0.15.

**Method.** `experiments/fleet/shared_link.sh`: 180 devices offer 60 steps/s to one server, through a token bucket that limits packets, and that stalls for 4 s. The variants ran at the same time
on separate cores. Each cell is one run, with the timeouts, and the share of steps within 2 s in the last 20 s of the 60 s after the stall.

| Link; queue | Growth 1.25, decay 0.9 | 2 and 0.9 (**chosen**) | 2 and 0.95 | 1.25 and 0.98 |
|---|---|---|---|---|
| 34 Mbit/s; 200 kB | 1,773; 8% | 417; 99% | 392; 100% | |
| 36 Mbit/s; 200 kB | 1,760; 12% | 415; 100% | 390; 100% | |
| 33 Mbit/s; 1 MB | 413; 86% | 377; 97% | 375; 100% | |
| 30 Mbit/s, which is below the load; 200 kB | 1,936; 3% | 698; 13% | | 1,179; 14% |
| The same; 1 MB | 803; 3% | 425; 29% | | 515; 29% |
| The same; 4 MB | 611; 26% | 429; 24% | | 559; 28% |

In the first two rows, the link had carried nearly every step on time before the stall. The old client then stayed near 43 steps/s, and the new one recovered in 25 s.
At 30 Mbit/s, the stall came several seconds earlier. A slower decay adds little, and would keep a long timeout for minutes after a device has been offline.

**Wrong guess.** The first attempt limited bytes, and both clients recovered, so the collapse seemed to belong to the load generator. Handshakes and acknowledgments are
small packets, which matter where a packet has a fixed cost, as in a tunnel or on a radio link.

**Cost.** A device that meets a second silent server waits 2.1 s instead of 1.3 s. `benchmarks.device_failover --fault silence`, in which 3 of 8 servers fall silent, shows no difference:
99.9% and 100% within 2 s with a p99 of 1.75 s, against 99.8% and 1.73 s before. A second run of the old client printed no result.

The runs of 0470 preceded this change and were not repeated.
