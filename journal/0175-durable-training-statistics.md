# Where the quality figures live

**Problem.** Site totals and losses were counters in each server process. They fell when a server died, and sites
vanished. First-pass loss has to survive more than that: a site's best loss is the baseline of a warning months later.

| Option | Assessment |
|---|---|
| New fields in the step records | Not built. It changes a stored format of fixed width, and a restart would have to scan the history. |
| Each server adds its own sums to etcd every few seconds | Not built. A crash loses the last seconds, backups lack the figures, and one device's steps are spread over servers. |
| Part of the ledger (chosen) | Exact, and covered by the log, snapshots, catch-up and backups with no code of its own. |

Each member sends 13 bytes a step beside its scores, with its site names and the ids of outlying devices. The round's
ledger update holds these messages as they are. The state digest leaves the statistics out: a fault in monitoring
must not expel a member, and the digests of earlier rounds stay valid. Refusals belong to no round, so their totals are in each
server's roster entry (journal 0177).

A recent mean decays by `W / (W + n)` for `n` new tokens. That needs no `exp`, so every CPU gets the same bits, and
a site that stops keeps its last figure. `W` is an eighth of the tokens so far, from 512 to 8,192, so a pilot's
figure follows its first rounds. A column for each device would have grown every snapshot, so only devices with outlying steps
get a row, in a table of 2,048.

**Cost.** `python -m benchmarks.operations.monitoring_cost`: 7,000 steps a round from 24 members, 60,000 devices, 200 sites.
Median thread time over 60 rounds, on a busy machine.

| Faulty devices | Encoding own steps | Adding a round | Log per round | State |
|---|---|---|---|---|
| None | 0.21 ms | 1.7 ms | 151 kB | 81 kB |
| 1% | 0.19 ms | 2.5 ms | 151 kB | 112 kB |
| 50% | 0.29 ms | 4.3 ms | 195 kB | 189 kB |

**Latency histograms.** Each ack updated four dictionaries. It now appends four numbers, and NumPy counts a slice of ten seconds
for all sites at once. Three alternations with release 0.1.0, at 460 acks a second and 200 sites:

| | Before | After |
|---|---|---|
| One ack, µs | 6.7, 7.5, 5.3 | 3.2, 2.4, 1.7 |
| One report, on the event loop, ms | 17, 17, 10 | 7.8, 5.9, 4.7 |
| Merging 24 reports, in a thread, ms | 63, 30, 37 | 37, 35, 24 |
| Report size, kB | 34 | 75 |

The first figures omit the ledger look-up that each ack also made for its loss.
