# A device's cost among hundreds of processes

**Problem.** An emulation host runs hundreds of devices, which start together and wake with cold caches. On 8 virtual cores with 550 processes,
the first 3 steps of each took 50 ms, a third of it in the kernel, where page faults are slow.

**Result** of 0210, 0211 and the changes below, in ms of CPU per step and MB of private memory.

| Setting | Before | After |
|---|---|---|
| Zen 5, 20 processes on one core, no refusals (the profile below) | 21.6; 49 MB | 11.1, and about 1 for quantization; 26 MB before it |
| Zen 5, `fleet`, 24 processes of each version at once on two cores, three runs. The server was overloaded, so the figures include 0.4 to 0.7 refusals for each ack. | 29.6, 28.7, 29.2; 44 MB | 18.6, 16.5, 18.1; 20 MB |
| Idle AVX2 machine, `fleet`, 200 processes on 8 cores, 200 steps/s for 80 s; one pair, without the warm-up and the groups of notes below | 26.9; 48 MB | 16.5; 30 MB |
| 8 virtual Zen 5 cores, `fleet`, 620 processes, 300 steps/s for 150 s on lossy links; one run, likewise | | 16.3; 31 MB |

**The target of 12 ms is reached only in the first setting.** After step 256 a device also holds its 25 MB of exact weights; an earlier version that did so from
step 64 had 59 MB.

**Profile** of 20 processes on one loaded Zen 5 core against a real server, with `fsync` and event logs, without first steps.

| Part, ms | float32 | int8 |
|---|---|---|
| Graph | 13.3 | 7.1 |
| Update | 4.1 | 0.25, and about 1 for quantization |
| Signs, inputs and encoding | 0.85 | 0.95 |
| `submit`: HTTP and TLS | 1.2 | 1.05 |
| Tokenizing, packing and pass counts | 0.85 | 0.75 |
| Ack log, events and hash | 0.6 | 0.55 |
| Rest, with the measurement | 0.7 | 0.5 |
| Total | 21.6 | 11.1, and 1 |

| Change | Gain by itself |
|---|---|
| Calibrating step lengths on 128 notes and 3 simulations of 1,000, instead of 512 and 4 of 4,000 | 12 ms of a first step. The mean length of 15 devices on 3 corpora went from 32.0 to 32.1 tokens; with 64 notes, one corpus lost up to 1 token. |
| `Device.warm_up` before an emulated device reports ready | Moves the calibration, and 1,500 of 1,780 page faults, out of the first step. It saves no CPU. |
| Running a long step in groups of notes of up to 64 tokens, so that the arena is rarely shrunk | 22 page faults a step in the graph instead of 48 to 64. Never shrinking would keep about 100 kB for each token of the longest step. |
| The update reuses the signs of its step | One of two sign streams, which took 0.2 ms together |

**Left.** No other part is large: tokenizing takes 0.4 ms, sending 0.3, `http.client`'s header parser 0.3 and `fsync` 0.12. The graph's products are a
third of the graph, and the graph is 4 times their limit of 1.5 ms.
