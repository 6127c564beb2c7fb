# The length of a large model's rounds, and two false symptoms

## Round length

`prepare` scaled `target_round_seconds` with the back's size: 57 s for Pythia-1.4b, so that the slowest acks would take two minutes. A
round of that length has 16,000 tokens on 8 cores, whose activations take 1.53 MB each. It would run in several chunks, which need 4.8 GB of float32
accumulators and cannot be truncated.

| Option | Verdict |
|---|---|
| Measure the speed in `prepare` | It runs on another machine than the servers. |
| Let each server choose its round time | All timeouts derive from the setting, and must agree. |
| Limit a round by the measured speed and by one chunk of activations (chosen) | Fast hardware gets shorter rounds of 3,500 tokens, and slow hardware fewer tokens in the same time. |

The setting now grows with the 0.8th power of the size, to 23.5 s. The exponent is a choice, not a measurement: it puts the coordinator's deadline, 14 s,
above the 9 s that a full chunk takes at 0.49 TOP/s a core. The capacity estimate had assumed that a full round lasts 0.7 of the setting, so it
would refuse steps beside rounds that ended early; it now uses the chunk's measured time.

## Rounds of 47 steps and of 1

With 48 devices that step without a pause, the first to return after a commit starts a round alone. The other 47 take the next one, and the two
groups never meet again. The scheduling model of `tests/support/scheduling.py` reproduces that. All figures below are from it, in steps/s.

| Rule | One large server, 48 devices | Three reference servers, 128 / 400 / 600 devices |
|---|---|---|
| None | 3.04, in rounds of 1 and 47 | 321 / 888 / 1,118 |
| Wait while the queue is below a quarter of the last round | 3.04, in rounds of 12 and 36 | Not run |
| Always wait for the last round's devices | 3.28, with a smaller overhead than the other rows | 359 / 790 / 949 |
| The same, only if a round's overhead exceeds its computation and the turnaround | 3.68, in rounds of 48 | 359 / 682 / 841 |
| The same, and only for a group below a quarter of the last round (chosen) | 3.68, in rounds of 48 | 361 / 885 / 1,118 |

The first attempt made the rounds look even and gained nothing, since the devices still paid two overheads. The fourth row lost because a large group then waited
for a round of one step.

## "The metadata store is unreachable"

The message needs only 3 s without a complete poll. Reading the code gave three causes, and a test reproduces the first two:

1. A poll includes a write, and SQLite's sync waits behind gigabytes of a snapshot or a round on the same disk. Stalls of the event loop counted too.
2. A failure was logged only while the store still counted as connected. Its timeout is 5 s, so a timeout was never logged.
3. A starting server gave the same message before its first poll. That one was seen in a run.

The limit is now the longer of 3 s and `target_round_seconds`, the first failure and the recovery are logged, and a starting server says that it is waiting.

## Joining

A new server needs more than a minute for 10.6 GB, by which time its first tiles are four rounds old. Peers sent a whole tile again unless they had its updates in
memory, and they keep one round at this size. By calculation the copy would then never catch up. A tile that is at most 16 rounds old now comes from a holder's log, as updates.
